# outside-60: One steward could fill a gigabyte of each other steward's disk

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** A steward sent the others parts of blocks that nobody had asked for, as fast as it could. The ledger went on, but within 35 s an honest steward's folder grew from 1 MB to 981 MB. A steward whose disk is full takes no part until somebody makes room.

**Cause.** CometBFT logs each proposal, part and vote before it looks at it, and nothing limited how many one steward could send. The log is trimmed by whole files and only when a block is decided, and a new file was begun only every five seconds.

**Fix.** Each steward has a ration of 17 MiB of such messages for a round, which is renewed after a minute too. One that goes over it is hung up on, so that it sends again whatever is still needed. The size of the log's file is checked every second.

**Cost.** An honest steward on a line that kept breaking could use up its ration; see [stewards-52](stewards-52.md). A liar on a fast line can still keep three files of the log, each of what it can send in a second, on the others' disks.

**Test.** `TestOneStewardCannotFillTheLogsOfTheOthers` and `TestARationIsRefusedOnlyAfterAWholeOneInOneRound` in `internal/steward/comet`.
