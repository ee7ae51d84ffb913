# store-6713: `usage` can date a count later than members weighed it

Status: open.

**Found by.** A test on real processes.

**How it showed.** Among 12,000 revisions, `usage` gave an old count under a new `as_of` for up to a minute, and a second `add` went to 42 MB of a quota of 30.

**Cause.** A member rested for a hundred times as long as its last weighing took. Its answer has no age, so the client dated it by the heartbeat.

**Fix, in part.** A member ends its rest once a collection has changed in its store by a thousandth of its quota. The case above then passes. `as_of` is still too late for a smaller change, and by the time that one weighing takes. To end that, the answer needs its age, which is a new message.

| option | why not |
|---|---|
| Add the store's growth to the last weights | It does not say in which seat, and a handover would count as new writes. |
| Refuse to answer while outdated | The census then keeps the old weight, under a new date too, and a busy writer would never be counted. |

**Cost.** While such a collection is being written, a member may weigh its changed seats once in each heartbeat.

**Tests.** `TestWeightsAreOutdatedOnceACollectionHasGrownByAPartOfItsQuota`, and `TestAnAnswerHasAllThatTheSeatHasTaken`, which is expected to fail, in `internal/protocol/peer/quota`.
