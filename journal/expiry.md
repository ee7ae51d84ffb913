# When a pending proposal may expire

**What ships.** Keep one certificate. A proposal expires once a later revision is proven, and never before. A handover carries every proposal above the newest proof. A fresh read [makes its revision last](settling.md).
That is the variant `shipped` of [the model](../model/README.md), and "today" below means the rules before it. `inherit` has gone; it is in `77f04e4a4`. The counting of witnesses could not, and of nine open bugs this closes one and shortens one.

## The problem

A vote never expires, and nobody can show that a proposal came to nothing. Nine open bugs come of that, as do `inherit` and the counting of witnesses.
We hoped that [certificates](certificates.md) would let us delete them all. Promises 2 and 3 and conditional writes had to hold as now, and a revision that one fresh read has returned must not be absent for a later one.
Proofs had to keep their verdicts, and no write could take more round trips. A hostile writer could stall its own block, but only until the next term.

## Options

Members A, B and C are honest, L lies, and three commit. x and y are proposals, and y is the higher. `model/check NAME` prints each counterexample.

| option | variant | result |
|---|---|---|
| Today's rules | `today` | They hold, but for the next two rows. |
| | `today-read-goes-back` | A and B vote for x. L shows the proof to one reader, who calls it fresh, and hides it from the next. That is [reads-742](bugs/reads-742.md). |
| | `today-revoked-stalls` | A votes for x, its writer is revoked, and L is silent. This is [writes-5](bugs/writes-5.md). |
| Any proposal expires by the clock | `drop-the-highest` | A votes for x and drops it. A rival hears A, B and L, and writes on what is beneath. C votes, and x has a proof, which lies between a conditional write and its parent. To ask the cohort first does not help. |
| All expire with their term | `expire-with-the-term` | The same, with the proof held back over a handover. |
| One expires under a later proposal | `drop-under-a-proposal` | x is proven. A votes for y and drops x. Their writer is revoked. Now t members lack each, and a rival passes over both. |
| One expires under a later proof, and `inherit` goes | `reads-as-today` | Promise 3 and conditional writes hold. But L shows x to a reader as fresh, y is proven, and all drop x. A revision that was read is gone. |
| | `carry-only-the-highest` | A and B vote for x, and A for y. The handover carries y alone. Then x's proof is shown, and is the block's newest, with no bytes anywhere. No read is fresh until the block is written again, however many terms pass. |
| | `drop-without-asking` | x is saved by B, C and L. A has voted for it, sees only y's proof, and drops a copy. This is [repair-150](bugs/repair-150.md) again. |
| | `drop-without-waiting` | x is proven, and A drops it as soon as y is. Now t members lack x, so its writer may report that it had no effect. |
| **The same, with those four mended** | `chosen`, `chosen-waits` | Chosen. It ships with [another form](settling.md) of the rule for reads. All holds but `whole`, and writes-5 remains. |
| A handover does not wait for bytes | `carry-without-bytes` | L lists x, and never delivers it. An honest member now shows what nobody can finish, and hands that on to every later term. |
| No witnesses | `no-witnesses-trust`, `no-witnesses-ignore` | A rival finishes what a revoked writer signed afterwards, or passes over what was proven in time. |
| Two certificates in two rounds; only the second is a proof | `locks-2-rounds-strict` | The write returns, and the writer dies before its certificate leaves. Its holders have only a lock, which no reader takes. That breaks promise 3. |
| The same, and a lock will do for a reader | `locks-2-rounds-lenient` | x has a lock that no honest member has seen. A rival passes over it, and it is then shown. |
| Two certificates in three rounds | `locks-3-rounds` | It holds, with no witnesses, and bare proposals need not be stored. It costs a round trip. |

### Why two rounds allow no better

This is an argument, of which the two rows on two rounds are the cases. When a write of two rounds returns, a holder has only what the second round brought it, which is t votes.
Promise 3 says that this must do by itself, however many deny it. So t votes are a proof for good, and whatever may have t votes must be finished or overwritten.
That also rules out asking a certificate of proofs from earlier terms, or of those beyond a quota. A certificate shows that a revision was saved. The lack of one shows nothing.

### What three rounds would buy

Less than we thought. A writer can hold back the second certificate as it now holds back the proof. So a lock has to be kept, carried with its bytes, and finished, just as a pending proposal is now. The gain is that a lock speaks for itself, and needs no witnesses.

So it is today's protocol with a signed permit: t permits for the very proposal are the lock, votes are the acknowledgements, and the proof keeps its format. We argued that, and modelled only the form with locks.
A first write, a large one and a conditional one already have a round before the vote, which could collect the permits. A small unconditional write by a writer that has had a permit lately would go from two round trips to three, and every member would check t more signatures.
An owner cannot be revoked, so writes-5 would need this only of writers with a grant. Members could hide the round by sending their votes to each other, at n(n−1) messages for each of two steps. We chose neither, since writes are to get quicker and cheaper.

## What was searched

Each search has any number of terms, with changed members. States are counted with the members sorted, by spin 6.5.2 with no lossy hashing. None of these found a fault.

| rules | cohort | revisions | revocation | states | search |
|---|---|---|---|---|---|
| today's | 3 of 4 | 2 | yes | 63,469 | whole, and in CI |
| | 3 of 4 | 3 | no | 243,152 | whole |
| | 3 of 4 | 3 | yes | 7.8 million | **partial**, stopped after about 15 minutes |
| the choice | 3 of 4 | 2 | yes | 111,196 | whole, and in CI |
| | 3 of 4 | 3 | no | 875,088 | whole |
| | 3 of 4 | 3 | yes | 12.0 million | **partial**, stopped after about 15 minutes |
| | 5 of 7 | 1 | yes | 2,965 | whole |
| | 5 of 7 | 2 | no | 338,300 | whole |
| the choice, in an upgrade | 3 of 4 | 2 | yes | 172,977 | whole, and in CI |
| the choice, for `no_effect` and `unstalled` | 3 of 4 | 2, and 3 | no | 6,015, and 523,992 | whole; the first is in CI |
| three rounds | 3 of 4 | 3, and 4 | has no bearing | 52,688, and 1,679,871 | whole; the first is in CI |

The model has no clock, so in the search for `no_effect` the ten minutes of rule 1 below last until the next term. The other searches let a member drop at once.


The default run also finds each of ten planted bugs: a quorum one short, for votes, acknowledgements, heads, promises, sources of a handover, members that lack a proposal, and witnesses; a promise that is not kept; and with locks, too few promises, and a handover that leaves locks behind.
[The model's README](../model/README.md#what-is-left-out) says what it leaves out. Gaps and damaged stores are among that, so the simulator must still try those.

## What was built

### The rules

1. **A seated member drops a pending proposal only when all three of these are true.**
   - It has the proof of a later revision of that block. A later proposal will not do, and no certificate is needed.
   - That has been so for ten minutes, which is `supersededFor`. A conditional writer goes by what members lack for five (`remembered`).
   - t members of the open term have then said that they have no proof of it. If any has one, the member adopts it. `settleProposals` does this for strays already.
2. **A proposal above the newest proof never expires,** in any term. It ends when a later revision is proven, or by a prune. A former member releases it as now.
3. **A handover carries every proposal above the newest proof, with its bytes,** and not only the highest. A source counts only once it has delivered all that it lists. Proofs are copied as now.
4. **A handover judges each of a revoked writer's by itself.** With more than f witnesses, it is carried. It is left if it is of the closing term and t members lack it, or of an earlier one and more than f ready members have nothing as high. Otherwise it is carried unvouched.
   Do not shorten "have nothing as high" to "lack it": a member that took over under today's rule may have only a higher one (`lack-will-do`). `chosen-in-an-upgrade` mixes the two kinds of handover.
5. **A read is fresh only if, beyond today's rule, t members of the open term have the proof that it returns, and more than f have its bytes.** If the heads do not show that, the reader hands the proof on and waits for t. f+1 will not do (`reads-named-by-f+1`).
6. **Votes, promises, acknowledgements, and what a conditional write finishes do not change.** Nor does any proof. An expired proposal stays charged, as `store/forfeit.go` has it.

### Rule 5 lost, and came back

[Settling](settling.md) is the form in which it ships. We first built it in `45c568a05`, and took it out again. Among the simulator's faults, in the 400 seeds from 9700000, reads went from 4,393 fresh, 10,983 unconfirmed and 17,550 refused to 3,708, 9,682 and 19,580.
In a model of the queues, with two seeds, the p99 of small reads went from 113 and 116 ms to 114 and 152 in `town`, and from 306 and 311 to 362 and 441 in `world`.

Without it the model loses `read_kept`, and does not gain `steady`. All else holds. What could go was the bytes of a revision that was never saved, is superseded, and whose proof no honest member has.
That was a loss all the same, since a reader had been told that the revision was fresh.

### What it costs

- No write takes another round trip. The simulator found no violation in the 10,000 seeds from 9800000, nor in the 1,000 contests from 9900000.
- A held-back proof of a superseded revision may have no bytes (`chosen-held-back-proof`). It was never saved, so it is `unbacked` and no loss. But a writer with a seated friend can then make the verdict `degraded`. An unconfirmed read or a log may have shown it.
- A handover carries more for a block with several unfinished writes. A hostile writer can already leave as much on different blocks.

### Where the code differs from the model

- `Expire` waits for all n members to say that they have no proof, and not for t, since one honest holder must be enough however many lie. So one silent member stops expiry in its cohort, which costs only space.
- A handover remembers only the doubted proposals that each source has listed. So it takes nobody to "have nothing as high" if its own store has something as high. It leaves a doubted proposal whenever t sources have no such doubt.

### The nine bugs

The model has no quotas, sizes or seqs. So only writes-5, and the failure of the cure for store-3 and store-16, were checked. The rest is by reading.

| bug | the choice | three rounds |
|---|---|---|
| [repair-94](bugs/repair-94.md) | Closed, since nothing is inherited. A handover can still spread what is not superseded. | The same. |
| [repair-95](bugs/repair-95.md) | It lasts for ten minutes, and not for good. Its test would still fail. | The same, and rarer, since a race that is lost in the first round leaves nothing. |
| [store-3](bugs/store-3.md), [store-16](bugs/store-16.md) | Open. | Open, with locks in place of proposals. |
| [store-15](bugs/store-15.md), [store-19](bugs/store-19.md) | Open. The first is wider again, since newcomers do not inherit the weight. | Open, unless superseded locks are kept and handed on for good. |
| [writes-5](bugs/writes-5.md) | Open. | Closed. |
| [writes-12](bugs/writes-12.md) | Open. | Closed, if the first round is charged to the quota. |
| [writes-43](bugs/writes-43.md) | Open. | Closed, if a lock counts only once its writer has signed it too. |

## Wrong guesses

- That signed acknowledgements would let bare proposals expire. They only make it harmless to report a superseded one's bytes missing.
- That `inherit` served only the reports of loss. It also keeps the bytes of a proof that is yet to become the newest, and of a revision that a fresh read has returned.
- That fresh reads never go back today.
- That two certificates would close all nine bugs.
