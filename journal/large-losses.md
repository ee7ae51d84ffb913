# Losses too many for the ledger

**What ships.** A member notes in its store every revision that it reports as lost or unbacked, and a survey pages through those notes. The ledger names 1,024 losses. From level 5 it counts the rest for each cohort, until t members say that they lack nothing there but what it names.

## The problem

A member's book has room for 256 losses, and the ledger for 1,024. With 1,100 revisions lost, the rest were named nowhere. The ledger folded them into one finding that no member could end, since nobody knew which revisions it stood for. So the verdict stayed `damaged` after every copy was back, until the stewards voted.

## Options

None of these was measured. The choice followed from what each can get wrong.

| option | why not, or why |
|---|---|
| Name every loss in the ledger. | One cohort has some 50,000 revisions, and each would stay in every snapshot. More than f liars in one cohort could add names without end. |
| Members file how many losses they have, and the verdict goes by that count. | A loss that ends and one that begins leave the count as it was, so an acknowledged count would cover a new loss. |
| Count what makes way, and let members say when none is left. | Chosen. A lost revision's proof is handed on from term to term, so later members can name it and can tell that it is back. |

## What the members' word must withstand

- **A member may never have had the proof,** and so lacks nothing. With f liars it would make f+1. So it takes t.
- **An older loss may be there for good.** If members had to lack nothing at all, one acknowledged loss would keep every later count open. So they except what the ledger names. They get that list from one steward, who could lie, so their word carries its digest, and the ledger compares that with its own.
- **Anybody can replay a word.** It counts only if it names an epoch from after the latest loss was confirmed, and each loss that makes way clears the words so far.
- **A cohort can split.** Its count then goes to both halves.
- **A gap may have taken the proofs.** A cohort with a later gap cannot end its count.
- **A damaged proof is not handed on.** Such a loss has no name, so losses without one make way last, and then as before. Names over 160 bytes are treated so too, since the ledger cannot tell the two apart.

## What is left

The count is of the times that a loss has made way, and members who restart file some again, so it is an upper bound. `status` counts the names instead.
A cohort that has lost over 1,024 revisions for good cannot end a later count by itself.
Members still file every loss, 32 to a transaction, though the ledger keeps few. That could stop at the first that makes way.
