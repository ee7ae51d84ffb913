# One verdict, and every way out carries it

**What ships.** The tally returns [`Marks`](../internal/protocol/client/quorum/tally/marks.go) with each answer or absence. `Marks.Caveat` alone decides which of them are a caveat, and `Caveat.Explain` alone words it. `Block.Doubts` carries that to every answer, and `client.CaveatOf` to every failure.

## The problem

Seven bugs had one cause: each way out worked out the marks for itself. A listing took a bit from the members' stores. "Absent" kept only the gap. The gateway had three copies of its headers, and none knew of undated proofs.
And "undated" stood both for "too young for a stamp" and for "could not find out".

The first cure was one function, `Block.Caveat`, but it took the read's options. Its callers each passed them again, and four passed none. The commands and the listings still had their own rules for their warnings. So `receipt` and `prune --dry-run` warned and exited with 0, and `find` dropped the caveat of its second read.

## The rules

- A verdict comes from the verifier, and only `horizon.Date` settles an undated one. It says anchored, unanchored, young, or that it could not find out. The first two take more than f members, and young takes t and no dissent.
- A store's bit and a listed mark are hints. A listing reads the block when they matter, and a peer verifies the proof again when it gets bridges.
- An answer remembers what kind of call it is for, so nobody who shows it need know.
- An answer that is drawn from a revision has that revision's marks, also if the answer is that something is not there.
- `prune` repeats the newest revision's bytes in its order. So it refuses one that is forked or unanchored, which would otherwise come out sound.

## Options

| option | verdict |
|---|---|
| Save horizons with the routes. | Not done. A peer that is restored from a backup would then vouch for a term that has closed since. |
| A new field for "I do not know". | Not needed. Terms start at 1, so a horizon of 1 closes nothing, and zero is free to mean that. Old readers treat the two alike. |
| Refuse a read whose tombstone is unanchored. | An unanchored revision is promised to be served with its mark. A gap comes with "absent" in the same way. |
| Wrap a `Caveat` in the error. | A `Caveat` tells Go callers that the answer is beside it, and they would use a nil block. |
| Embed `Marks` in `client.Block`. | Programs that write `client.Block{Fresh: true}` would stop compiling. The fields stay flat, and `Block.Caveat` stays too. |
| Call a proof unanchored if any member says that its term is closed. | That shipped first. With the stewards away, one liar could have a sound revision called a possible forgery, and a client remembered that of a prune for good. |
| Pass over up to f who say so. | They may be the only ones who have heard. So they leave the answer unconfirmed, and an absence can now be that too. |
| Answer 202 to a `PUT` that is saved and undated. | `curl -f` takes that for success. A 503 promises that nothing was written. It gets 504, whose cure is the right one: write again. |

## The test

[`markstest`](../internal/lab/markstest/markstest.go) has ten states, and a cohort of four scripted members that holds every key. Each state goes through 90 ways out in Go, the command, HTTP, WebDAV and the reading room in Chromium, and 17 in S3.
Real peers cannot be held in most of these states: a fork gets its signers evicted, and a gap is written off in 25 s. Only the blocks under test are in the state, or a doubt about a bucket's record would hide a way that misses the object's.

It found [reads-2400](bugs/reads-2400.md), and that the reading room dropped the gap from a refusal. The room has its own words, since it verifies for itself. `diff`, `export` and `where` were added later. `where` rests on a survey, so it shows only a gap and a lack of confirmation, and exits with 0. The dashboard is not in the test, and nor is `orders`, which needs stewards.

## What it costs, and what is left

A read by number exits with 9 where fewer than t members answer. So does one of an unstamped revision, when the stewards are down and over f members have restarted since, or one says that its term is closed.
A listing reads each unanchored block, one after another.
A term that closes in the last heartbeat before the stewards are lost still passes for open, and its revisions for undated.
