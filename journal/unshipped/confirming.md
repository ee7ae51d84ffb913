# Confirming a read through a handover, and beside a liar

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has.** Two more kinds of member count toward the t that make a read of the newest revision fresh, and toward the t that make its revision [last](../settling.md).

1. One that has **stayed**: it holds a lease, and every charter since one in which it was ready names its voting key and its store, with the same prefix and gap.
2. One that is **caught**: asked for its head and proof in one query, it names a revision and sends no proof of it, or one with no more than f true votes.

A read that is short of t asks a member once more if that could make up the number. Writes, logs, listings and reads by number still need an open term.

## The problem

In `town`, too many reads outside cohorts with three dead were unconfirmed, where the aim is 0.2%. We knew of two causes.
A member stopped vouching when it learned of the next charter, and began again only when it had taken over. And in a cohort with two dead, one liar could withhold the fifth word by claiming a revision that does not exist.

## Why a member may stay

Take t members of term B who vouch, some ready and some stayed. At least t − f are honest, which is more than the n − t that any quorum leaves out. A revision **counts** once t members of one term have acknowledged or kept it.

| it came to count in | why one of them has it |
|---|---|
| B | The two quorums share an honest member, as ever. |
| an earlier term A, and one of the honest is ready in a later one | That one has taken over from t members of A. |
| A, and none is | Then all the honest sat in A with the same process and store, or were ready after it. They are too many for A's quorum to have left out. |
| a later term C, by members of whom one is ready in C | t members of B had closed it, or the leases on their voting keys had ended. A lease on A is older than C, and the stewards count leases by key, so it is waited out like one on B. |
| C, by members who all stayed | More than n − t members of B then know of C, and no longer vouch for B. |

| attack | what stops it |
|---|---|
| Two terms in a row | The table does not need A to be the term just before. A member that has not seen each charter between cannot know that it sat in them, and does not stay. |
| A restart, a twin, a backup or a new store | Each charter must name this process's voting key and its present store. |
| A damaged record | The head vouches for nothing while the store has lost the top of that block, as in an open term. |
| A gap that opens, heals or is written off | Nobody stays across a change of the gap. We think that it would be safe, but did not need it. |
| Splits and merges | Nobody stays across a change of the prefix. |
| "Absent", and tombstones | They rest on the same t words, about the zero revision or the tombstone. |
| Prunes | Only reads by number ask whether a revision is pruned, and a head for a named revision never says that its member has stayed. |
| An unfinished write | A reader who is shown its proof hands it on, and members who have stayed sync it before they say that they keep it. The last two rows above cover the later read. |
| Its bytes expire | Expiry needs every member to lack the proof. Those who keep it have the bytes or nothing newer, and include one that voted for it or took it over. This one is argued, and not in the model. |
| A revoked writer's proof comes up late | `revoke` leaves a proposal alone only if t members have a proof as new, and that is a revision that counts. |
| A closed term's undated proof | A member's horizon is as of its lease, whichever term that was on. |
| A write is let through | Votes, promises, permits and acknowledgements go by `Open` alone. A read that was confirmed by members who stayed does not let the client's next write skip its permit. |
| Older programs | The word is new in version 7 of the protocol, which no earlier release speaks. It needs nothing of the ledger, so it works at any level. |

A member that is still open in A has not stayed, since the reader cannot tell that B names the same process. The first member to hear of B tells the others at once, so a second query usually finds that it has.

## Why a liar may count

A liar can always answer "nothing newer, and I keep it". To count a caught one as if it had gives the liars no new power, so every argument for a read holds as it stands. All the risk is in taking an honest member for a liar: it may be the only one of the t to have the newest revision.

| what the reader sees | evidence? | how an honest member could come to it |
|---|---|---|
| No proof in time, or "busy" | no | It is slow, or has restarted. |
| "Missing" for the proof that it has just named | no | Its disk has rotted, or an order has pruned the revision. |
| A later head that names something else | no | A write, or the same rot |
| A proof from unknown stewards | no | It knows of a newer council. |
| A bad stamp, bridge or epoch | no | It judged those by other councils than the reader knows. |
| A proof that is not the one named, has the wrong charter, or has a few bad votes | no | Damage that passed a checksum |
| No proof, in answer to a query that takes caches | no | A crowded member may leave things to its caches. |
| A proof that came through anybody else | no | It is not that member's word. |
| **A head without its proof, in answer to a query for both** | yes | It cannot: it fails the query if it cannot read the proof. |
| **The named proposal, its own charter, and at most f true votes** | yes | It cannot: a store takes only verified proofs, and the rules for signatures depend on no state. |

Evidence comes only from the answer to the read's second query, and is forgotten with the read. The liar must still have said that it vouches for the term. If more than f are caught, none counts.

**This helps only against a liar that shows itself.** One that stays silent, or refuses its proof, still leaves a cohort with two dead unconfirmed. No rule can change that, since an honest member may look the same.

## Options that lost

| option | why |
|---|---|
| Wait until the term opens | It is safe, and turns each such read into one of the slowest. Not built. |
| Say `Open` to readers, and not to writers | The two send the same query, and surveys and audits go by that word too. |
| Count whoever sends an invalid proof | The first sketch did. An honest member can send one: `caught-by-a-stamp`. |
| Count whoever fails to prove its claim | `caught-without-a-proof` |
| Remember liars from read to read | It would save a round trip for clients that run for long, but a fault that has passed would count for ever. Not built. |

## How it was checked

`handovers.pml` holds in these whole searches, and each of its eight planted bugs is found. The cohort is 3 of 4, but in the last row.

| terms | honest peers | also | states |
|---|---|---|---|
| 3 | 4 | | 449,429 |
| 3 | 4 | a lost store | 3,846,717 |
| 3 | 5 | a liar in every term | 1,532,136 |
| 2 | 4 | the same, with leases, a gap and a lost store | 236,417 |
| 3 | 4 | a liar in every term, with leases and a gap | 7,153,092 |
| 3 | 5 | the same, with the read in the second term and the write in the third | 3,877,280 |
| 2 | 7 | a cohort of 5 of 7 | 113,911 |

The simulator's judge counts members who have stayed in every quorum that it tries, and fails a run in which any reply of an honest member would convict it.
In its first 300 seeds, 874 of 2,772 fresh reads heard from a member that had stayed, and 17 from one that convicted itself. It finds a newcomer that vouches too soon within 10 seeds.

We also broke the code in twelve ways, one condition at a time. The first tests missed six of those, and now miss none.
