# One verdict, and every way out carries it

**What ships.** `horizon.Date` gives the verdict on a proof, from the proof and the members' word on its horizon. `client.Caveat` carries that to every answer, and `client.CaveatOf` to every failure.

## The problem

Seven bugs had one cause: each way out worked out the marks for itself. A listing took a bit from the members' stores. "Absent" kept only the gap. The gateway had three copies of its headers, and none knew of undated proofs.
And "undated" stood both for "too young for a stamp" and for "could not find out".

## The rules

- A verdict comes from the verifier, and only `horizon.Date` settles an undated one. It says anchored, unanchored, young, or that it could not find out. Young takes t members.
- A store's bit and a listed mark are hints. A listing reads the block when they matter, and a peer verifies the proof again when it gets bridges.
- An answer that is drawn from a revision has that revision's marks, also if the answer is that something is not there.

## Options

| option | verdict |
|---|---|
| Save horizons with the routes. | Not done. A peer that is restored from a backup would then vouch for a term that has closed since. |
| A new field for "I do not know". | Not needed. Terms start at 1, so a horizon of 1 closes nothing, and zero is free to mean that. Old readers treat the two alike. |
| Refuse a read whose tombstone is unanchored. | An unanchored revision is promised to be served with its mark. A gap comes with "absent" in the same way. Only WebDAV refuses, since a mirror reads no marks and would delete its copy. |
| Wrap a `Caveat` in the error. | A `Caveat` tells Go callers that the answer is beside it, and they would use a nil block. |

## What it costs, and what is left

A read by number exits with 9 where fewer than t members answer. So does one of an unstamped revision, when the stewards are down and over f members have restarted since or run `df229703`.
A listing reads each unanchored block, one after another.
While no more than f members hold a lease, one liar can have an unstamped revision called unanchored. A term that closes in the last heartbeat before the stewards are lost still passes for open, and its revisions for undated.
