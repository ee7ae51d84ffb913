# stewards-52: An honest steward on a line that kept breaking was hung up on for a minute

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A round with a block of 4 MB stood still, and a line broke nine times. The steward at its end had then used up its ration ([outside-60](outside-60.md)), and its votes were refused too.

**Cause.** A steward sends the round's whole block again on each new connection, and every part was counted.

**Fix.** A part that the receiver has already is dropped before it is logged, and is not counted.

**Cost.** Each part takes one look at the state of consensus. If the proposer lies, and gives two stewards blocks of different sizes, the parts that do not fit are still counted each time. That delays a steward by a minute at most.

**Test.** `TestAStewardOnALineThatKeepsBreakingStaysWithinItsRation` in `internal/steward/comet`.
