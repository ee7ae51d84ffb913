# Leavers, missed writes, slow convictions and a ledger that never forgot

[The large runs](scale.md) left five defects untraced. Each was reproduced on five cores of one busy machine, with the ledger's and the leavers' steps logged.
Figures are measured unless marked. Seats are drawn anew in each run, so one seed does not hit the same number of cohorts twice.

    lanternlab run docs/scenarios/churn.toml --seed 1

That is the storm's timing and faults, but for the floods, on 100 peers under a light load. Seeds 1, 2 and 3, where "after" has other, unrelated changes too:

| | before | after |
|---|---|---|
| leavers over three minutes, of 6 | 4, 1, 2 | 0, 0, 0 |
| the slowest leaver | cut off at 180 s | under 100 s, of which 60 are the grace |
| cohorts that went incomplete, of 128 | 6, 3, 5 | 2, 6, 10 |
| from the deaths until those were ready | 103 to 117 s | 48 to 64 s |
| writes missed, of 10,100 | 195, 118, 220 | 39, 83, 132 |
| the same of 3,600, in the local timing, with 9 of 60 peers killed | 55, 74, 76 | 1, 0, 0 |

## Leavers

No one wait was too long. Five were in a row.

| wait | seen | change |
|---|---|---|
| A seat moved by choice only a `Handover` after the cohort's last newcomer, and every eviction and death began that again. | up to 164 s | A leaver waits for others who went by choice, and for more than f members to have had time to copy. It keeps its copies until t have them, so going early risks none. |
| The unseated were not told of the new charter. | up to a heartbeat | Stewards nudge them too. |
| The end of the grace woke nobody. | up to half a `Reconcile` | It wakes the sweep. |
| The leaver's last few proofs were stamped, and the members' not yet. | 2 of 400 revisions, for over a minute after the grace | After the grace it hands over whatever holds up a release, and asks again at once. |
| `Leave` looked once a heartbeat. | up to 20 s | Once a second. |

We saw the fourth only once the others were gone, and inferred its cause; the change ended it. The rule of [release](release.md) is unchanged. Its test of stamps now has the members refuse offers
for its first half, and still fails with that clause taken out.

Our first rule for leavers wanted more than f *other* members, which a cohort of one never has. Three tests of the command line hung on it.

## Writes

In the traces, every cohort that missed writes had three dead members in some term. It then waited 45 s for their silence, and 60 s for a handover that the ledger could see was hopeless, begun anew
by each further replacement. Behind that lay a third wait, of 56 s from the first new charter, for leases that had ended before their holders were missed.

| option | verdict |
|---|---|
| Open the term incomplete at once | If only the stewards cannot reach the old members, an ordinary handover would have worked. Not built. |
| **Give the handover a quarter of a lease, if the ledger misses too many as well** | By itself it would save about 20 s of 110 (calculated from the traces), since the leases come next. |
| Open once the four survivors have closed the old term | Two of them may lie, and with three who are only cut off that is five. Unsafe. |
| Take the ledger's "silent" to mean "has no lease" | A steward may have granted one since it said so. Unsafe. |
| **Ask the stewards when the leases that they granted end** | Any quorum of answers includes an honest steward of the quorum that granted the last one. With no such quorum, the old wait stands. |

The simulator runs this code and passed 3,000 seeds, but at first it also passed with the wait taken out altogether; only `cohort/handover_test.go` failed. Its judge has since been [sharpened](mutations.md), and catches that.

A newcomer also took its time whenever t members of the charter stayed, though some might be dead. It now hurries once too few of them answer. That came from reading, and has no measurement of its own.

We expected evictions to tip cohorts over by taking away a vote. They do, but in another way: in three of the nine cohorts first traced, a liar's seat went to a peer that had died and was not yet missed.

## Convictions

A hearing waits for a heartbeat and a half, and 32 ran at once: one a second. With 90 liars among 200 peers, evictions came in waves of 32, 30 s apart, and took 68 s from first to last.
With 512 at once, 89 of them took 21 s, and the last came 23 s later (one run each). That would be 17 a second (calculated). Shorter hearings would have been harder on slow, honest peers.

**That made a storm of our own.** With 400 peers on eight cores ([width-400.toml](../docs/scale/width-400.toml)), the worst seconds for readers were not those of the deaths, but those in which all 40 liars
were evicted, and a tenth of the seats moved. The profile was flat, so there was nothing to tune; and a liar that has sat for weeks can sit for another minute. Convictions are now spaced: one a second, or one peer in 400 a second if that is more.

| read p99, ms, measured | the worst second | the worst 10 s |
|---|---|---|
| 32 hearings at once, one run | 355 | |
| 512, two runs | 841; 1,406 | 721 |
| 512, spaced, one run | 26 | 15 |

Spacing the hearings themselves would have let false accusers fill the queue. The 90 liars above now take 90 s again, and 4,000 among 40,000 would take four minutes (both calculated).

Who is convicted, and why a peer that always says "busy" is no longer suspended, is in [eviction](eviction.md).

## Forgetting

| option | verdict |
|---|---|
| A short fingerprint for each peer that has gone | A tenth of the size, and still without end. |
| Forget after some days | A small network would forget a volunteer for no reason. |
| Peers keep the ledger's proof that they were admitted | Needs no memory at all, but a file that must not be lost, and bridges for it. |
| **Remember the last 500,000** | Ten days at full size, if every newcomer is new; for ever in a small network. |

An eviction is kept as its key. An invitation's count is kept until it expires, which by default is now after 30 days. A first enrolment names a recent epoch, so that it cannot be replayed once its peer is forgotten.

    go test ./internal/protocol/ledger -run '^$' -bench YearOfAdmissions -benchtime 1x -v -timeout 1h

| simulated: 40,000 peers, 5% replaced each hour, 1% of those evicted | day 10 | 30 | 120 | 240 | 365 |
|---|---|---|---|---|---|
| admitted, millions | 0.5 | 1.5 | 5.8 | 11.6 | 17.6 |
| memory, MB | 327 | 383 | 556 | 563 | 568 |

That leaves out cohorts and signatures; with cohorts and few admissions the state was [about 200 MB](seating.md#at-full-size). The year's snapshot is 163 MB and takes 2.7 s. No real steward was run with such a state.

## Connections

A peer has a connection from each writer of the last half minute or more, and in a large network few of them return in that time. A stream that has carried one write now closes after 3 s, unless it was opened soon after another.
The price is one more handshake for a writer that does return. With 20 peers taking 1.4 writes a second each, as in the runs of width (one run each):

| the median peer's connections | 16 writers | 140 writers |
|---|---|---|
| before | 16 | 44 |
| after | 15 | 15 |

The median write took 0.8 to 1.2 ms longer, on a machine too busy to say whether that is more than noise.

## Not solved

- **Three dead of seven still stop writes** until the stewards miss them, and still leave the cohort incomplete. That is the threshold at work.
- **A seat can go to a peer that has just died.** Having newcomers accept a seat first would prevent it, at the cost of a round through the ledger for each move.
- **Evictions, and invitations that never expire, are remembered for good**, at under 100 bytes each (estimated).

## Giving up on the dead in turn

A hundred peers who die together are given up together, and half of all cohorts then change term within three seconds. For each peer that is a few handovers, and nothing on a machine of its own.
With 1,000 peers on 24 cores it was five seconds of saturation. Beyond the first 16, each silent peer's seats now wait a little longer than the last one's: 17 s in all here, and under a second for 200 of 40,000 (calculated).

| [width-400.toml](../docs/scale/width-400.toml) with 1,000 peers, 100 blocks each, and a tenth dying; one run each, measured | reads missed, of 180,000 | p99 of the worst 10 s, ms | writes missed | repaired in, s |
|---|---|---|---|---|
| all at once | 4,427 | a miss | 927 | 54 |
| in turn | 0 | 623 | 197 | 55 |

**That is still over the bound**, for damaged blocks too (324 ms). What is left lasts two seconds. We take it for the cohorts that lost two or more, which are not made to wait, but did not check.

### A queue of cohorts, in place of a queue of peers

Spacing the peers left out the cohorts that had lost two, and did nothing below 17 deaths. But what costs is a cohort's new term, not a peer's going, so cohorts now queue (`b650793`, which removes the rule above).
The rate needs no tuning for size: one handover for each peer in a heartbeat, and at least 16 cohorts. Cohorts that can spare nobody more have a queue of their own, and those that cannot write wait for nothing.
A cohort that loses a second member while it waits replaces both in one term.

The price is time: with heartbeats of 20 s, the last cohort after the loss of a tenth is reseated about 75 s later (calculated), on top of ten minutes of silence. With it and [cheaper handovers](storms.md#10-who-really-hurries-and-what-a-small-copy-costs),
the run of 1,000 peers above missed no read, and p99 was 4.8 ms for damaged blocks and 7.4 ms in the worst 10 s, where it had been 324 and 623. It missed 158 writes, and repair took 124 s in place of 55 (`e8c4ba6`, one run).

We first put evictions through the same queue, which would have replaced the spacing of convictions too. Two tests objected, rightly: a peer caught in a fork kept its seats for a while.
So a cohort with a convict does not wait, and there are still two mechanisms. Nor does one with a leaver, which we learned when leavers overran their three minutes on many machines.
