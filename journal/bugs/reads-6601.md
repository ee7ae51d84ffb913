# reads-6601: One live seed among over a hundred was not reached

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** With the stewards off and one of 200 seeds running, over half of the new readers exited with 4. That breaks P35. It was never released.

**Cause.** A search asked ten guides a second, which gets through all that a client remembers in ten seconds. Nothing bounds the seeds of a genesis.

**Fix.** From the fourth wave on, a wave takes its share of those who are left, so that the eleventh is the last. With up to 96 guides nothing changes.

**Cost.** With 200 seeds, a reader that has heard nothing after three waves asks 22 a second, and not 10. It may still take 8 s to find the one.

**Test.** `TestAReaderFindsTheOneLiveSeedHoweverManyThereAre` in `internal/protocol/client/quorum`.
