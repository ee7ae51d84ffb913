# What a revoked writer can still do

**What ships.** Members refuse a revoked writer's new proposals. One that is already pending is finished only if more than f members of one term vouch for the very same one, and passed over only if enough members lack it.
When neither can be shown, conditional writes to that block are refused. So a revoked writer and a liar cannot write, but they can sometimes hold a block up.

## The problem

Members refuse a revoked writer, but it can still sign, and a liar can show the result as pending. A conditional write must finish what it finds pending, and a handover must carry it over, since it may have been proven and read.
Any t members will do for either, so those who show a revoked writer's proposal are set aside while that leaves t.

The first rule believed them all as soon as more than f showed *anything* of that writer's. So one ordinary unfinished write, held by all the honest members, was cover for whatever a single liar showed above it.
A test with scripted members shows that. We had left it, thinking that a stricter rule would only put the matter off until the next handover. But the handover already counted by proposal, and does without the liar in that case.

## Options

| | verdict |
|---|---|
| Believe a proposal only if more than f show the very same one as their highest | Never wrong. But two concurrent writes that a revocation cuts short can then stop conditional writes to their block, with no member down. |
| Never finish a revoked writer's proposal | The same, after every write that a revocation cuts short. |
| Fall back on the old rule after some failed attempts | A liar and a slow link could bring that about. |
| Ask for fewer witnesses when too many have been set aside for the rest to make t, and the others have had a long wait | Shipped at first. A lone liar's proposal was the last to count, but it did count ([writes-4](bugs/writes-4.md)). |
| Begin a new term in every cohort after a revocation | It narrows the time to forge in, but a liar that this handover needs can forge as before. And any owner could set off thousands of handovers. |
| Have members tell each other what they hold when they learn of a revocation | A liar can pose as an honest member that was cut off just then, so the same doubt remains. |
| **Members name all their pending proposals for the block, and what is still in doubt is kept but never finished** | Chosen. It is never wrong, however many members are out. |

## Why the epoch of the revocation is not enough

A proposal from a term that began after the revocation has no honest vote, provided that members know the registry up to their charter before they take over. They now do, and a handover drops such a proposal.
But the writer chooses the term that it signs. For a block that has not been written since, it can name one in which it was still allowed.

So the other half of the rule is about earlier terms. Every honest member that is ready in a term has taken over whatever an earlier one may have proven.
If more than f of them have nothing as high as a proposal from an earlier term, it was never proven. A member says whether it was ready, with no term missing, when it closes a term, and only ready members make promises.
For that to be true of a late member too, a former member that has dropped its proposals no longer hands over to it.

The registry keeps only the epoch in which an entry last changed, so any change to a collection counts as the revocation of all its former writers.
This half of the rule only spares a block from being held up. Where it does not apply, the proposal stays in doubt.

## What is left, and why

Say that four of seven members show nothing, and three each show a different proposal of the revoked writer's. By their highest alone, all three may have voted for the lowest, which two liars among the four may have made a proof of.
So members also name what they have beneath, as in PBFT without signatures. With all seven heard, a proposal of the present term then has three witnesses or five members that lack it.

With some unheard it may have neither. One liar and two dead members look just like one honest voter, two dead ones and two liars who hide their votes. To finish the proposal is wrong in the first case, and to pass over it is wrong in the second.
So a conditional write does neither, and is refused. A handover cannot refuse, since the whole cohort waits for it. It carries the proposal over, and notes on disk that it is no witness for it. Later handovers pass that on.
Any write without a condition ends the doubt, as does the proposal's proof if there is one. The refusals are [still open](bugs/writes-5.md).

## Settling what had begun

A write can have its votes before a revocation and be published after it, which was [writes-804](bugs/writes-804.md). So `revoke` finishes such writes, by a conditional write whose condition never holds. The question was how to find their blocks.

| option | result |
|---|---|
| List the pending proposals | Not enough. An honest voter that has had the proof no longer lists the proposal, and may be the only voter that is heard. |
| List those, and the revisions that lack a certificate | Not built. A member does not check the certificate that comes with a proof, so the writer could plant a false one. To check them all takes five signatures for each block. |
| List the pending proposals, and then the names as `ls --blocks` does | Not built. The two lists may come from different members, and one can miss the proof while the other misses the proposal. |
| **The same t members list both, in that order** | Chosen. It needs no new message, and costs a listing of the collection. |

Each member first shows that it has the term open and forbids the key, so it will not vote for what it has said it lacks. A block is left alone if t members have a revision at least as new, or t lack the proposal.
Other writers' pending proposals are left alone too, unless they lie above the revoked key's or are [of an earlier term](bugs/writes-2401.md), since to finish one would bring an abandoned write to life. The rule for each block is that of a conditional write, which [the model](../model/README.md) checks as `conditional` and `unforged`. The listing is in the model as `barred`, in one step, and holds in 117,666 states, or 188,350 with members of an earlier release. Five planted bugs each break it. It is not in the simulator.

What is left:

- A member can list a proof that it has not synced. If that loses power before the proof spreads, the proposal is only pending there again.
