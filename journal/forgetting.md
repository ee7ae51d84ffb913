# What the ledger forgets

**What ships.** The ledger remembers the last 500,000 peers that have gone. It keeps an eviction until it is pardoned, and an invitation's count until the invitation expires.
A peer that has been forgotten still hands over its copies, but needs a new invitation to be seated. The code is [`ledger/forget.go`](../internal/protocol/steward/ledger/forget.go).

## The problem

The ledger kept a record of every peer that it had ever admitted. At 40,000 peers, with 5% replaced each hour, that is 17.6 million a year.
Forgetting is not simple. An evicted peer must stay out, and an old enrolment must not be replayed.

## Options

| option | why, or why not |
|---|---|
| Keep a short fingerprint of each peer that has gone. | It is a tenth of the size, and still grows without end. |
| Forget a peer after some days. | A small network would forget a volunteer for no reason. |
| Let peers keep the ledger's proof that they were admitted. | It needs no memory at all, but a file that must not be lost, and [bridges](bridges.md) for it. |
| **Remember the last 500,000.** | That is ten days at full size, if every newcomer is a new identity, and for ever in a small network. |

A first enrolment names a recent epoch, so it cannot be replayed once its peer is forgotten.

## What it came to

    go test ./internal/protocol/steward/ledger -run '^$' -bench YearOfAdmissions -benchtime 1x -v -timeout 1h

| simulated: 40,000 peers, 5% replaced each hour, 1% of those evicted | day 10 | 30 | 120 | 240 | 365 |
|---|---|---|---|---|---|
| admitted, millions | 0.5 | 1.5 | 5.8 | 11.6 | 17.6 |

The year's snapshot was 163 MB, and took 2.7 s to write. These figures leave out cohorts and signatures, and are from before `753a175`, when a peer's record had no [lot](seating.md). No real steward has run with such a state.

Evictions, and invitations that never expire, are remembered for good, at under 100 bytes each (estimated).
