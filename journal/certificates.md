# Showing that a revision was saved

**What ships.** Members sign their acknowledgements. The writer checks t of them, returns, and has by then sent them to the members as a certificate. Missing bytes are a `loss` if the revision is [backed](../docs/design.md#missing-bytes), and are otherwise `unbacked`, which makes the verdict `degraded`.

## The problem

A proof shows that t members voted. It does not show that the writer ever published it. So a writer could hold a proof back until its bytes were gone, and have the whole network called `damaged`.
We had answered that by counting heads: members noted which proofs came late, and t such notes meant that a revision was never saved. To keep that true, members had to promise not to acknowledge it afterwards, and writers had to distrust a late acknowledgement. It brought several bugs of its own, and left [repair-60](bugs/repair-60.md) open.

## Options

| option | result |
|---|---|
| Keep proposals until they are inherited; the same with a bound; certificates of abandonment | Built earlier, and not kept. [repair-60](bugs/repair-60.md) has their results. |
| A certificate in a third round, and no report without one | Built earlier. It cost a round trip, and hid three kinds of real loss. |
| A certificate in the background, and a weaker report without one | Chosen. Nothing is hidden, since missing bytes are always reported. |
| No signature in a write; members certify whole batches under a Merkle root | Not built. It would take nearly all of the cost below out of a write. But a revision would have no certificate for some seconds, and a batch needs t members who hold all of it. |

The earlier trial lost three real losses. Two are now reported as losses: the writer sends the certificate to all n, so the two members who outlive the other five have it, and if the writer dies first, those who had the bytes say so. The third, in which every honest holder's disk goes back to before the proof, is `unbacked`. No rule can do better, as `TestAHeldBackProofCannotBeToldFromALossOnceAllItsVotersHaveFailed` shows.

## Decisions

- **The writer checks the signatures before it returns.** Otherwise two liars could sign junk, and a saved write would have no certificate. A member that signs junk now counts as one that refuses.
- **A member that has the bytes does not check the writer's certificate.** That would be five signatures at each of seven members, about as much again as checking the proof, which is 28% of a peer's time in a write. It needs none to report a loss. But if anybody could have junk stored, a member would never look for a true one. So only the sender that brought the proof is spared the check, and any other sender's true certificate replaces a false one.
- **Certificates are not in the fingerprints.** Seats would differ while one is on its way, and every index would have to be rebuilt. So a liar in a handover can leave one out. A job then asks all members and former members, two to four seconds later.
- **That job also makes certificates,** from signatures that members give for what they hold. So one path serves a writer that has died, a liar, a damaged record, and the revisions of `7df0df12`.
- **A handover does not check them.** Writes may be waiting. The job does, afterwards.
- **Revisions of `7df0df12` are backed by their term.** A store knows the last term that it took over before the upgrade. We did not use the ledger's level for this, since a network may stay at level 4 for long. Newcomers learn it from more than f members of one term.
- **`unbacked` is not filed in the ledger.** The proof is handed on, so every later member finds it again.

## Cost

A small write takes about 11% more processor time. These are alternate runs of `lanternlab bench --ops put --sizes 4096 --duration 3s`, on four cores of a machine whose other cores were busy. Large writes were not measured. On 32 idle cores, and with all the other changes since `7df0df12`, [the cost is higher](earlier-figures.md#after-the-fixes-of-wrong-answers).

| | CPU ms for each write | writes a second |
|---|---|---|
| without certificates | 5.66, 5.45, 5.32, 5.42 | 677, 715, 734, 697 |
| with them | 5.91, 6.60, 5.66, 6.05 | 652, 588, 689, 648 |

A first version sent every certificate by datagram, even from a writer so busy that its rounds went by stream. In two noisier pairs it took 8.20 and 6.95 ms against 5.21 and 5.99.
In its profile, signing took 2.4% of the peers' time, and taking in the certificate 6.5%. Of that, about half was looking in the index for an earlier one, and a quarter was checking those that came before the member had noted who brought the proof, or had the bytes.
A certificate could also ride on the writer's next request to the same member, and its place could be in the revision's row. Neither was built.

On disk a certificate takes about 420 bytes at each member. One that is made in a later term has that term's charter too, and takes about 1.3 KB. Both are calculated from the format. No sync was added to a write. A command waits up to 150 ms at its exit for the members' answers, as it did for the slowest acknowledgements.

## Checks

The simulator's judge now holds members to signing only for what they have, to calling nothing a loss that no honest peer has held, and to reporting what they lack once all is calm. It found no violation in the 1,200 seeds from 8300000, nor in the 500 contests from 8400000, and it catches all 25 planted bugs, two of which are in this code.

## What went wrong

The first build sent the certificate by datagram, though servers took only three kinds of write that way, and disowned the sender. The simulator has no transport and passed. The benchmark stalled at once.

The job that makes certificates first looked only at new revisions, and at all of them after a start. Seed 7100558 of the simulator left a member without one for good. We found two ways to that by reading, and each has a test: a certificate that is found damaged is dropped, and a copy is passed over while it is a stray. The job now goes through the store again after either.

## What is left

- A certificate in a store proves nothing until it is checked. Whatever is to rely on one must use `isCertified`.
- No certificate is no proof that a revision was not saved. To let a proposal expire [takes more than this](expiry.md).
- `inherit` [has gone](expiry.md), so more held-back proofs end as `unbacked`.
- If a liar leaves a certificate out of a handover, and all the former members die within seconds, the loss is `unbacked`.
