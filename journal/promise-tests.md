# A test for each promise, on real processes

**What ships.** Each promise has a test in [`e2e`](../e2e) that runs real processes, and that was written from the promise and not from the code. The tests control the order of events, so that a slow machine makes them longer but does not fail them.
[docs/promises.md](../docs/promises.md) lists them.

## The problem

When the network first ran end to end, every package had passed its own tests, and nothing had checked the promises as a user would meet them.
The counts below are of the tests that we wrote then.

## What they found

Of the first 26, 23 passed at once. Two failures were the system's, and one was the test's.

**A lost revision hid every revision before it.** A member names only its newest proof. Once
all members had the proof of a revision whose bytes nobody served, no member ever mentioned the
earlier one, which all seven held, and `get` retried until its timeout and refused. The design
says that such a read is returned as unconfirmed. The reader did that only when some member
happened to lack the newer proof. It showed by accident, in the test of read-repair: that
spreads proofs without bytes, so one late answer from a holder who then went away was enough.
Now a read that has found no bytes after five rounds asks for the log and tries the next few
revisions (`quorum/fallback.go`). The result is never fresh, and never below the floor. The other
way was for a member to name two revisions in every head, which would tax every read for a rare case.

**Tenure did not bound a seat.** One seat of a cohort rotates at a time, and the ledger took
the first overdue seat in the order of the charter. With a tenure shorter than seven such turns, the first
seats were overdue again before the last had moved. In the test (tenure 8 s, a turn every 6 s)
the cohort changed term all through two minutes and never shed its first members. Public timings
are far from that, but the bound should not depend on them. The most overdue seat now goes
first, and the test ends in about 50 s.

**The release test was wrong.** It reported that the last copy had been released.
It had not: all seven members held it. They had been wiped before the ledger heard that their
term was ready, so the gap reached back to the holder's term, and they fetched the copy from it
as part of their handover, past the lie. Our first guess, that the holder had offered it during
an audit, changed nothing. The test now waits for the write-off before the holder returns.
When write-offs became quicker it failed again, because the holder was back soon enough to [regain its seat](sleepers.md), and so never tried to release. It now waits for that claim to lapse as well.

**So was the test of retired keys**, which failed once in 8 later runs of the whole suite. It sent
three versions of one proof in map order and ignored the replies, and no member ended up with any.
A sender of a forgery is refused for some seconds, so that is what to expect whenever the forged
one goes first. The test now always sends that one first, and insists on each reply.

Under the race detector a steward died once, in two audits at once. The report was cut short
and it did not recur in 12 more runs. Reading found one cause: the lab's hook kept each caller
that it wrapped in a plain field, and a steward wraps one for every audit. That is fixed.

## Keeping time out of them

- "Wins whenever its answer arrives in time" is about order, so the test's reader decides the
  order: it holds back the six until the holder's proof is in, or the holder until the read has returned.
- To show that read-repair did it, and not reconcile, the holder is cut off from its peers.
- "Also when nobody reads it" looks at disks through the lab's pipe, which no liar can touch.
- Forks and backdated proofs are made with the members' real voting keys, handed over the same pipe.
- Peers that are to fail together are all paused first, so that none heals from another in between.
- The few sleeps wait out a lease, a grace period or a write-off time. A slow machine only makes them longer.

## What they do not show

One cohort of seven is the usual network, and most tests have one steward. The uninvited peer
runs in the test's process, against real stewards. A full disk is the store's own limit, not
the file system's. `kill -9` loses no unsynced write; the store's tests and the simulator do that.

## A liar whom nobody happened to ask

One run of `cold` broke the fourth promise's check: a peer that corrupted every block was in no finding after 150 s. That scenario audits only every 20 s, and each audit drew a neighbour at random, so
by our estimate a liar goes unasked in a few runs in a thousand. The run's logs were not kept, so that cause is not proven. A peer now audits the neighbours that it has never audited first, at four times the usual rate.
The scenario is unchanged.

That was still a draw: of a cohort first, which might have no such neighbour, and a turn was lost on an empty cohort or a suspect. Neighbours now take strict turns, so a peer with k of them asks each
within k audits, and one that it has never asked within k quarter-length ones. A liar that refuses everything is certain to be found within that. One that drops only some revisions is still found by chance, and so is the time:
the bound for one auditor is longer than `cold` waits, and what makes it soon is that the liar has many. Going round every neighbour in a fixed time was not built, since a peer with 70 would audit many times as much.
