# repair-20: A writer with a seated friend can have a loss reported of what was never saved

Status: open. [repair-26](repair-26.md) mends it wherever t members can tell that the proof came late. What is left cannot be told from a real loss by any rule on the messages that members send today. It takes a change of protocol, which has not been tried.

**How it showed.** The friend keeps the proof that [repair-8](repair-8.md) refuses, and shows it only in a handover to three newcomers. They find no bytes and report a loss, so the verdict is `damaged`. It is the same whenever fewer than t members can say that the proof came late, because the others lie, are away, or had missed the later revision too. A writer alone can do it with a proof from a lost term.

**Cause.** A proof shows that t members voted, and nothing shows that t acknowledged it. If only four members say that it came late, then two of them may be lying, and the other five may have saved it. In a lost term, nobody is left to say.

**Fix.** None is possible while nothing lasting records either that a revision was saved or that it was given up. Take members A to G, of whom B and C die, and A, B and C are then replaced. In both of these histories all seven vote for a revision, and a later one is saved.

1. It is saved. A, B, C, D and E acknowledge it, and F and G miss the proof and drop the bytes. D and E lie: they discard it, and act as F and G do. A's bytes rot, and it says so.
2. It is never saved. The writer holds the proof back until all have dropped the bytes, and gives it to A alone. A lies: it says that its bytes have rotted.

Neither has more than f liars. In both, the newcomers get the proof from A and from none of D to G, nobody has the bytes, and D to G say that it came late. F, G, the newcomers, the stewards and a survey get the same messages in both, so they give the same verdict. The first is a loss and must be `damaged`, so the second is too. If B and C were alive, asking them would settle that one case, which is the one in the marked test, but the writer can wait until they are not.

Two changes would tell the histories apart. Members could sign their acknowledgements, and a write could count as saved only once t members had been handed those, which adds a round to every write and changes what travels with a proof. Or voters could keep, and hand over, the bytes of every proposal for ever, so that each lost race would take room for good. Neither has been made.

An independent review agrees that the two histories cannot be told apart, but found a third change, which costs a write nothing unless it loses a race. Before a voter drops a proposal's bytes, it would ask the cohort. If any member shows the proof, it keeps both, so that in the first history F and G have the bytes. Otherwise t members sign that they will never acknowledge the proposal, and that certificate answers its proof whenever it is shown. But the certificates are a new kind of record, which must be stored, reconciled, handed over, released and counted against a quota for ever. A handover would also have to settle every pending proposal, where today it carries only a block's highest. It would not cover a lost term, or proposals that have been dropped already. That has not been tried either.

**Cost.** None.

**Test.** `TestAHandoverCannotBringALossOfWhatWasNeverSaved` in `internal/protocol/repair`. `TestARealLossIsReportedThoughOnlyOneSourceOfAHandoverShowsItsProof` there plays the first history.

**Meanwhile.** A member who lies and can write can still make the verdict `damaged` over a revision that was never saved, if it shows the proof while three members of the cohort are new, behind or away, and any writer can with a proof from a lost term; the finding names the collection, and its owner can prune the revision or the stewards can acknowledge it.
