# Release: when a former holder may delete

**What ships.** A former holder drops a copy only after a grace period, and only when t members of one open term have each proved that they hold it on disk, or one has shown the owner's order to prune it.
Until then it offers the copy to the cohort of the day.

## The problem

Without release every disk fills with old seats. With it, repair has its one way
of destroying data, so the rule has to hold against liars and against bad timing.

## The rule

A copy outside a peer's seats is dropped when all of these hold. Each clause was
chosen by argument; the last column is the test that holds it in place. Those
marked * were seen to fail with the clause taken out.

| the clause | what could happen without it | test |
|---|---|---|
| t members have each given a *receipt*, which is a hash of the bytes under a fresh key. | Saying "I have it" would cost nothing. | `NothingIsReleased…/no_bytes` |
| The key includes the member's id. | Liars could pass on one honest member's answer. | `…/another's_receipt` * |
| The member has synced first. | One power cut could take every new copy. | `AReceiptSurvivesAPowerCut` * |
| All t have the same term open. | They need not be one cohort at all. | `…/another_term` *, `…/not_open` |
| That term is still the newest known once the receipts are in. | Two generations of holders could each drop the copy on the other's word. | `ReceiptsDieWithTheirTerm` *, `TwoGenerations…` |
| If the holder's proof is stamped, so are theirs. | The bytes would survive, but their anchor would be lost for good. | `TheLastStampIsNotReleased` * |
| The other members have given receipts too, or have each been offered it in eight sweeps since the grace, [however late they were seated](bugs/repair-33.md). | t liars could make it go while the honest members were away, closed, busy or slow. | `AHolderOutwaits…` * |
| None of its bytes are set aside. | Receipts for the proof alone would delete bytes that the disk may read again. | `BytesThatAreSetAside…` * |
| The grace period is over. | An old term's lease might still be running. | `AHolderWithNoSeat…` |

A receipt hashes the whole block. A random piece would cost less to read, but
would show only that most of the block is there, and this is the last check before
a deletion.

One more case is guarded but has no test: a peer regains its seat, and vouches
for a copy, between deciding to drop it and doing so. A counter of such vouchings
is compared under a lock just before each removal.

## Offers without waste

After a rotation, new members are fetching while former holders are offering. If
both moved bytes, each would travel twice. So an offer starts with a survey, and
a member that has the proof answers "expected" until its own fetch has found
nobody. Only then, or if it lacks the proof too, or once the grace is over, are bytes pushed.
Every member is heard until its call times out, since the quickest may be the liars.

## What went wrong

The start of the grace is kept in the store, because a volunteer who reboots
daily would otherwise never see a day's grace end. The first version wrote that
note and did not sync it. A test that cuts the power one second before the grace
ends found all 601 copies still there fifteen seconds later.

## What it does not promise

- t members who prove that they hold a copy can delete it the next moment.
- Their disks may also fail while their receipts are on the way. In 30,000 seeds, 18 copies were dropped after a member that
  had answered for them had lost its own; at least two honest copies were left each time (simulated).
  With many more wipes in the schedule, one seed in some 130,000 wiped all three honest members of four 0.13 s before a former
  holder dropped the last honest copy. The judge called that the protocol's loss. But the same wipe just after the last reply has left looks
  to the holder exactly like none, and asking again only moves the moment. So the judge now blames the fault, if t receipts were true and
  every honest member who gave one has had its disk replaced since.
- A member that has not taken a copy throughout the grace and eight more sweeps is waited for no longer. To the holder, t liars and f honest members who can never take it look just like t honest members and f liars who never will, and those must not put off a release for ever.
- The grace runs for a cohort, not for each copy. Receipts are for each copy.
- A liar who shares the bytes of an accomplice can compute its own receipt.

## On real processes

We made one run before `753a175`, with twelve peers, 15,000 blocks of 4 KB and a grace period of 30 s. A peer came back after two minutes with 8,386 revisions and no seat. It
still had them about 30 s later, and had released them within the next 6 s.
