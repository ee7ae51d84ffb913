# Checking conditional writes on hot blocks

**What ships.** [The checker](../internal/lab/check) judges floors, freshness and order by comparing revisions. For conditional writes it gives Porcupine, a checker of linearizability, one operation for each *commit* that a client saw, in short windows.
It counts apart the cases that it excused or could not decide.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

The usual way to use Porcupine is one operation for each call, on a register. Reading the design
showed that this would raise false alarms in three ways, before any run did:

1. A fresh read promises only to be as new as every *saved* write. It may return a proven, unsaved revision, and the
   next fresh read may not. Reads are not linearizable, and are not meant to be.
2. One write can be committed at several revisions, with other writes between them.
3. A write can be committed again by somebody else after its own call has returned success.

Also, a write with an unknown outcome stays open for ever, and each open write can double the search.

## Options

| option | why, or why not |
|---|---|
| Calls as operations, with a nondeterministic model that may replay any write | Not built. A model that may replay any write at any time accepts nearly everything. |
| Direct comparisons of revisions, no search | Used for floors, freshness and order, where one comparison says it all. |
| Commits as operations, in windows | Chosen for conditional writes. |

Every revision that a client saw is one operation, open from the start of its write to its first sighting. Writes
that nobody saw are not operations at all; they only excuse conflicts. Revisions order the commits, so the history
can be cut at any of them, and of the conflicts on one revision only the earliest needs explaining.

We measured `go test ./internal/lab/check -bench .` once, on a busy machine. A million calls on one block, about 64 at
a time and half of them conditional, take 3.5 s with no window undecided. A million calls on 100,000 blocks take 2.8 s.
A call takes 67 bytes of history and 150 ns to record.

## The price

A conflict that an unknown write could explain is accepted without evidence only if the revision that it names cannot be read back, and is then counted as undecided. The
checker knows cohorts only by sightings, so "within f" is judged with 30 s of margin, which can excuse a real bug in
a block that was unlucky. Excused and undecided cases are counted in their own columns so that this is visible.

## Two ways in which a green run meant less than it seemed

**Conditions were nearly always true.** To test the whole lab, and not only the checker, the client was built with its
comparison of revisions replaced by `true`. `smoke` passed. The load based each condition on the newest revision that the
machine had saved, and only one write in that run was refused or conflicted. Now a quarter of the clients go by what they last saw themselves. The
same broken client then gave 18 violations, and the real one none, with 19 writes that had no effect.

**Nearly half of `chaos` could not fail on freshness.** Its table showed 6,619 fresh reads kept and none excused. But 3,719 of its 8,007
reads were of blocks whose cohorts counted as over f, where a stale one would have been excused. Part of that was the
checker's own doing: it counted a liar for the whole run, and a flooder as a liar. With both put right, 4,067 of the next run's 11,435 calls were still
over f, because 23 peers with that many faults really are. The checker now prints this count.
