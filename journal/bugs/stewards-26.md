# stewards-26: A steward that had lost its lock voted without it

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A steward precommitted to a block and set its data aside. It sat that block out, but only until consensus next started, which it does by itself when the block is stuck. One whose log of messages was missing or damaged never sat out at all. With one liar, either could have decided the block a second time, which got round the rule of [stewards-22](stewards-22.md).

**Cause.** The only sign of a lost lock was an empty block store, and that fills again within seconds. The lock itself is only in CometBFT's log, which CometBFT skips or cuts short without a word.

**Fix.** A steward checks at every start that its blocks and its log lead up to its last vote. If they do not, it renames the record of that vote to `orphan.json`, and sits the block out until it has signed something new. A start of all the stewards together still ends the wait, as before.

**Cost.** A steward whose log is damaged in the middle of a block now waits as a restored one does; see [stewards-23](stewards-23.md). For damage that looks like a torn end of the log, see [stewards-50](stewards-50.md).

**Test.** `TestAStewardThatLostItsLockSitsOutHoweverOftenItStarts` in `internal/steward/comet`.
