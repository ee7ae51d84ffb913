# What a revoked writer can still do

**What ships.** Members refuse a revoked writer's new proposals. One that is already pending is finished, or carried into a new term, only if more than f members of one term show the very same one.
If a block has long lacked t members without it, fewer witnesses will do. So with a liar's help a revoked writer can still write, in the cases that are given at the end.

## The problem

Members refuse a revoked writer, but it can still sign, and a liar can show the result as pending. A conditional write must finish what it finds pending, and a handover must carry it over, since it may have been proven and read.
Any t members will do for either, so those who show a revoked writer's proposal are set aside while that leaves t.

The first rule believed them all as soon as more than f showed *anything* of that writer's. So one ordinary unfinished write, held by all the honest members, was cover for whatever a single liar showed above it.
A test with scripted members shows that. We had left it, thinking that a stricter rule would only put the matter off until the next handover. But the handover already counted by proposal, and does without the liar in that case.

## Options

| | verdict |
|---|---|
| Believe a proposal only if more than f show the very same one | Never wrong. But two concurrent writes that a revocation cuts short can then stop conditional writes to their block until the next term, which may be days away. |
| Never finish a revoked writer's proposal | The same, after every write that a revocation cuts short. |
| Fall back on the old rule after some failed attempts | A liar and a slow link could bring that about. |
| **Ask for fewer witnesses when too many have been set aside for the rest to make t, and the others have had a long wait** | Chosen. A lone liar's proposal is the last to count. |

## Why the epoch of the revocation is not enough

A proposal from a term that began after the revocation has no honest vote, provided that members know the registry up to their charter before they take over. They now do, and a handover drops such a proposal.
But the writer chooses the term that it signs. For a block that has not been written since, it can name one in which it was still allowed.

So the other half of the rule is about earlier terms. Every honest member that is ready in a term has taken over whatever an earlier one may have proven.
If more than f of them lack a proposal from an earlier term, it was never proven. A member says whether it was ready, with no term missing, when it closes a term, and only ready members make promises.
For that to be true of a late member too, a former member that has dropped its proposals no longer hands over to it.

The registry keeps only the epoch in which an entry last changed, so any change to a collection counts as the revocation of all its former writers.

## What is left, and why

Say that four of seven members show nothing, and three each show a different proposal of the revoked writer's. A fifth promise is needed.
Any one of the three may be the liar, since a writer can send each member something else before it is revoked, and nothing in a signature says when it was made. Whichever is chosen, there is a world with one liar in which that was the forgery.
The test has this case too, and expects the forgery to win. With two liars it is enough that two honest members, or one, have a write that the others lack.
A handover also comes to believe a liar that it needs because two other members are dead, if the revocation fell in the term that it takes over from. So it does if too few honest members had wholly taken over in that term. That can be for any number of blocks, and is [still open](bugs/writes-4.md).
A conditional write never believes so few for the mere silence of others, and [waits instead](bugs/writes-5.md).

Finishing none of them is no way out. If all three are honest, each may have voted for the lowest, which two liars among the four may have made a proof of.
To tell, members would have to show, and handovers carry, every proposal that they have voted for, as in PBFT without signatures. That is a cost to every handover, against late writes by someone who could have made them in the same term.
