# repair-20: A writer with a seated friend can have a loss reported of what was never saved

Status: open. [repair-26](repair-26.md) mends it wherever t members can tell that the proof came late. What is left cannot be told from a real loss.

**How it showed.** The friend keeps the proof that [repair-8](repair-8.md) refuses, and shows it only in a handover to three newcomers. They find no bytes and report a loss, so the verdict is `damaged`. It is the same whenever fewer than t members can say that the proof came late, because the others lie, are away, or had missed the later revision too. A writer alone can do it with a proof from a lost term.

**Cause.** A proof shows that t members voted, and nothing shows that t acknowledged it. If only four members say that it came late, then two of them may be lying, and the other five may have saved it. In a lost term, nobody is left to say.

**Fix.** None for these cases. To believe fewer than t members would let f liars hide a real loss. A full fix needs signed acknowledgements in the proof, which changes its format and adds a round to every write.

**Cost.** None.

**Test.** `TestAHandoverCannotBringALossOfWhatWasNeverSaved` in `internal/protocol/repair`.

**Meanwhile.** A member who lies and can write can still make the verdict `damaged` over a revision that was never saved, if it shows the proof while three members of the cohort are new, behind or away, and any writer can with a proof from a lost term; the finding names the collection, and its owner can prune the revision or the stewards can acknowledge it.
