# Release: when a former holder may delete

**What ships.** A former holder drops a copy only after a grace period, and only when every member has proved that it holds it on disk, or one has shown the owner's order to prune it. A holder that is leaving or needs room makes do with t.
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
| The other members have given receipts too, or the holder is pressed and [they have each missed this copy in eight sweeps](#the-last-members). | t liars could make it go while the honest members were away, closed, busy or slow. | `AHolderOutwaits…` * |
| None of its bytes are set aside. | Receipts for the proof alone would delete bytes that the disk may read again. | `BytesThatAreSetAside…` * |
| The grace period is over. | An old term's lease might still be running. | `AHolderWithNoSeat…` |

A receipt hashes the whole block. A random piece would cost less to read, but
would show only that most of the block is there, and this is the last check before
a deletion.

One more case is guarded but has no test: a peer regains its seat, and vouches
for a copy, between deciding to drop it and doing so. A counter of such vouchings
is compared under a lock just before each removal.

## The last members

At first every holder waited a while for the members beyond t, and then did without them. The wait was a clock for each cohort, and later one for each member too.
A clock runs whether or not the holder can offer anything. So we had to give back the time in which it was cut off, paused, unable to read its index or unable to write, and to begin again for a new term, a sector that came back, a file that was put back and a proof that could not be stored.
Each of those was a bug first, such as [repair-29](bugs/repair-29.md), [repair-70](bugs/repair-70.md), [store-41](bugs/store-41.md) and [repair-151](bugs/repair-151.md).

| option | result |
|---|---|
| A clock with discounts | It is in `77f04e4a4`. Every fault that we had not thought of used up the wait, and so deleted data. |
| All n, always | Not built. One liar could keep every leaver from leaving, and fill the disks of the rest. |
| All n, or t at once for a holder that is pressed | Not built. A leaver would drop its copy for t liars while the honest members were restarting, which is [repair-24](bugs/repair-24.md) again. |
| The same, but each other member first gets eight chances at that very copy | Chosen. It is `mayGo` in `evidence.go`. |

Within f the chances are not needed, since t receipts come from more than f honest holders. They serve only [P4](../docs/promise-list.md), that a revision survives while one honest holder keeps it, however many lie. If P4 left out holders that are leaving or need room, all that counts them could go.

A chance is counted only where a release is refused for want of that member alone, or of others like it. A fault that we have not thought of most likely keeps the code from getting there, and so keeps the copy.
A newcomer, a copy that comes back, and bytes or a stamp that come late all start at zero with no rule of their own. The tests of the earlier faults now run with a leaver, which is the hardest case.

The first version counted one chance in each sweep, however long. In contests 9420046 and 9430046, liars trickled their answers so that a sweep took up to six graces, and the copy stayed too long. So the second of two long sweeps in a row counts for more. One pause cannot do that. It also counted only once it was pressed, and now does from the end of the grace.

It has costs.

- One member that takes nothing makes former holders keep that cohort's copies for as long as it sits, or until they need room. It could also draw the bytes in every sweep, so sweeps get rarer.
- A holder needs room with a fifth left, and not only when it is full, since a full peer loses its seats. It then drops whatever may go, in the order of ids and not of age.
- A holder keeps a count for each copy and failing member, at 20 to 40 bytes by calculation. Only 16,384 outlast a restart. So a large leaver that restarts more often than every nine sweeps gets past such a member only that many copies at a time.
- A member that denies a copy and another that gives false receipts are waited for one after the other, so the bound is about 8f sweeps, and not a time. With the public timers that is under two hours for one page (calculated).
  In a contest a grace is about two calls' timeouts, and two liars who took turns once kept a leaver's copies past the judge's 100 s. To round up what a long sweep counts for ended that one after 48 s. We did not keep it: it halves a slow honest member's chances, and liars who alternate long and short sweeps would still get all eight.

## Offers without waste

After a rotation, new members are fetching while former holders are offering. If
both moved bytes, each would travel twice. So an offer starts with a survey, and
a member that has the proof answers "expected" until its own fetch has found
nobody. Only then, or if it lacks the proof too, or once the grace is over, are bytes pushed.
Every member is heard until its call times out, since the quickest may be the liars.

## What went wrong

A holder used to ask for orders to prune only after the grace, so an erased chunk stayed on former stand-ins for a day. It now asks throughout.
To survey a seat of 50,000 revisions at seven members is some 28 MB by calculation, so where the cohort is known to have them all it asks only f+1, at a page a minute.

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
- A pressed holder waits no longer for a member that has not taken a copy throughout the grace and eight more sweeps. To the holder, t liars and f honest members who can never take it look just like t honest members and f liars who never will, and those must not put off a release for ever.
- The grace runs for a cohort, not for each copy. Receipts are for each copy.
- A liar who shares the bytes of an accomplice can compute its own receipt.

## On real processes

We made one run before `753a175`, with twelve peers, 15,000 blocks of 4 KB and a grace period of 30 s. A peer came back after two minutes with 8,386 revisions and no seat. It
still had them about 30 s later, and had released them within the next 6 s.
