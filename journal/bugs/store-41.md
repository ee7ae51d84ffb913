# store-41: Rounds of release that the disk cut short used up the wait for every member

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: five liars gave receipts for a copy, or denied the proof of a proposal. For longer than the wait, each round could read only a part of the holder's index, or the holder could not store the proof that an honest member gave it. The two honest members were away just as the disk recovered, and the holder dropped the last bytes.

**Cause.** [repair-70](repair-70.md) took any round that found a stray for one that had worked. And a proposal whose proof could not be stored passed for one without a proof.

**Fix.** Time in which a cohort's copies cannot be listed does not count as waiting. If the disk keeps the stray proposals from being settled, they go only on the word of every member, until they have had a new wait. As in [store-31](store-31.md), the other copies get a sweep in which to go between two such waits.

**Cost.** A release can come one wait later after such a fault. A store that cannot take a proposal's proof keeps its other stray proposals in that cohort. A restart used to forget that a new wait was owed ([repair-133](repair-133.md)).

**Test.** `TestAHolderDoesNotSpendItsPatienceOnRoundsThatItsDiskCutsShort` and `TestAProposalThatWasNeverProvenGoesAfterItsNewWait` in `internal/protocol/peer/repair`.
