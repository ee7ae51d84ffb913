# archive-233: After a write-off in the new network, `move` was refused for ever, or from a new home ended the gap in silence

Status: fixed.

**Found by.** A trial of the clients, on the real programs.

**How it showed.** After a whole move, the owner changed one block and deleted another, and the new cohort lost its disks. From the owner's home, every later `move` exited with 4, and its JSON did not say `gap`. From a new home it exited with 0 and said nothing, and both blocks were fresh with their old content.

**Cause.** A move looked only for the old network's gaps. In the new one it took a block that was absent with a gap for absent, and its floor refused what the gap had left, as in [archive-7](archive-7.md).

**Fix.** A move that would have to write over a gap in the new network refuses that block with `ErrNewGap`. With `--accept-gap` it names the block, and moves it without the floor. A part of the list of folders is merged instead, as in [archive-230](archive-230.md), which keeps its gap.

**Cost.** A move into a cohort that has ever lost terms needs `--accept-gap`, even if nothing of the collection was there. That flag accepts the gaps of both networks, and `gaps_accepted` counts these blocks along with the old cohorts. A gap that opens between a block's log and its write was not noticed until [archive-322](archive-322.md).

**Test.** `TestAMoveEndsAGapInTheNewNetworkOnlyIfThatIsAccepted` in `e2e/outside`.
