# Eviction: what proves that a peer is bad?

**What ships.** A peer is evicted for one of three reasons: it voted for both sides of a fork, it contradicted itself before a quorum of stewards, or that quorum [voted it out](motions.md).
To contradict itself, it must deny a revision three times, each time between two acknowledgements that it holds that revision. Silence, "busy" and "full" prove nothing, and there is no suspension.
A quorum can pardon. The rule is [`steward/audit`](../internal/steward/audit/audit.go).

## The problem

At 753a175, one invited peer with one collection could evict any honest peer, for good. It kept a revision that it had had pruned, and accused a member of withholding it.
The member acknowledged the copy and stored nothing, as it should. So the steward looked for the order to prune by paging through the member's log. The owner pruned again between two pages,
the next page was empty, and the steward convicted. On real processes our test of this evicted its victim at the first try, in 3 s (measured).

The audit began from guilt, and had a list of excuses, to which each review had added one. When we asked the same question of every other path, we found more that was missing from the list (all by reading the code):

| who | does what | and the old rule |
|---|---|---|
| a stranger | floods a peer, so that only its shortest replies get out | evicted it as one that stalls |
| a stranger | asks for so many bytes that the peer sends the steward to its caches | took that for a denial |
| a stranger | keeps a peer busy for ten minutes | suspended it |
| an owner | fills a peer's disk | suspended it |
| nobody | a peer restarts and has yet to relearn its seat, before the ledger knows | took that for disowning the seat |

Suspension was meant to be harmless, and befell at most one peer in eight. But an attacker who wants one cohort needs only seven, and each suspension drew that seat anew.

## Options

| | sound against owners | against floods | verdict |
|---|---|---|---|
| Ask for the order with one request | Nearly. A second order can drop the first while it is being read, and that request is paced as repair. | no | It mends the instance. Not built. |
| Convict only on signed lies | yes | yes | Reads are not signed, and a signature for each would be a new cost on every read. A withholder need only not sign. Not built. |
| The acknowledgement carries the order | yes | yes | A liar who cannot show an order can say "busy" instead, so the order buys nothing. Not built. |
| **The acknowledgement says whether it kept the copy** | yes | yes | One byte more in each. |

For peers that only plead:

| | verdict |
|---|---|
| Keep suspension, and ask under the steward's own name, which floods do not shut out | A liar then serves stewards alone, and an owner can still fill a disk. Not built. |
| Take only the one seat | That is exactly the new draw that an attacker wants. Not built. |
| **Report them, and let the stewards' operators vote** | No program can tell these peers from the victims of a flood. People can ask. |

## Why it is sound

An honest peer acknowledges only what is on its disk, and only for a block for which it is seated. While it is seated, nothing takes a revision away but an order to prune.
That is for good, so the next acknowledgement says "pruned", and the case ends. Therefore an honest peer never denies a revision between two plain acknowledgements.
It does not matter who made the proof, whether the peer was there when it was made, whether it is still repairing, or whether the writer has been revoked or is over its quota: the steward hands over all that it then asks for.
Nor does the steward's view of the ledger matter, so a steward that lags makes no mistakes either. Honest stewards never convict an honest peer, and the others are too few.

Writing this argument down showed one place where it was false. A long prune drops revisions before its order is logged. If the order then found no room on the disk, the store took those revisions back, and could be made to drop them again.
It now counts them as pruned from the moment that they are dropped.

The writer and t members can prove revisions that no honest cohort would vote for, so a test on real processes accuses a peer over six of the oddest, the last while its disk is full. None convicts it.
One of them guards a trap: since "missing" in reply to the bytes counts as an acknowledgement, a full peer must never give that answer. With that bug planted, the test convicts it (measured).

Forks need no change. A voting key lives only in one process, which votes once at each revision. Proposals taken over in a handover must be of earlier terms, so a liar cannot plant a rival there.

## Numbers

The audit went from 317 lines to 171, and the ledger lost suspension with its timer, its doubling and its cap.

| measured: 30 peers, of which 7 each tell a different lie; two seeds each | evicted | the first after | the last after |
|---|---|---|---|
| 753a175 | 7 and 7 | 3.2 s; 3.1 s | 9.1 s; 9.1 s |
| this rule | 7 and 7 | 3.2 s; 3.2 s | 9.1 s; 9.2 s |

Both are held to one conviction a second. The lies were `stale`, `forge`, `deny`, `inflate`, `corrupt`, `drop` and `withhold`.

The lab's load never pruned, which is why no run had found the attack. `smoke` and `chaos` now have [mischief](../docs/lab.md#mischief).
One run of `chaos` had 35 deletes, 130 prunes, 15 revocations and 85 false accusations among its 29 faults, and evicted only liars.
With a bug planted, so that acknowledgements never say "pruned", one run of `smoke` evicted six honest peers in 16 s and failed (both measured).

## What it costs

- **A withholder who always says "busy" or "pruned", or who stalls, keeps its seats** until its tenure ends or the stewards vote. Its neighbours report it. The old rule evicted a staller and suspended the first sort.
- **So does an honest peer whose disk is failing.** (One that is full [gives way by its own word](seating.md).) Its cohorts are a copy short until its operator acts. Three of those in one cohort stop its writes.
- The argument assumes that peer and steward agree on which proofs are valid. A quorum of *retired* stewards could give a forged newest revision to a peer that has yet to hear of their retirement, and the peer would be convicted for serving it (reasoned).
- A steward hears one case against a peer at a time, so a withholder's friend can keep true accusations out with a slow false one (reasoned). That gains it no more than saying "busy".
- A liar that recognises an audit by the steward's network address passes it. [Witnesses report it](audits.md), and it takes a vote to evict it.
- A disk that loses the same synced revision three times in a row gets its peer evicted. That is what a pardon is for.

## Wrong guesses

We thought that enough excuses would add up to soundness. They did not, because an attacker chooses the circumstances. The list had to be of offences.

Our first version of the new rule also excused a peer that answers "missing" when it is handed the bytes. An older test objected, rightly: no honest peer says that.
