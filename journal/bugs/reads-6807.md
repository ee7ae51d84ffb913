# reads-6807: An address with a revision gave another folder's bytes

Status: fixed.

**Found by.** A test on real processes, with a writer whose clock was an hour behind.

**How it showed.** It added `maps/peru`, and then `maps` with another `peru/f`. `/files/C/maps/peru/f?revision=R` gave the first file, and afterwards the second.

**Cause.** A clock behind the term's start numbered every new block `TERM.1`. The gateway takes the shortest name that has the revision and the path, and so relied on two folders never having one number.

**Fix.** Such a clock reads as one of a million numbers, drawn from the write's id. For the low numbers that are stored already, the gateway reads the longer names too, and gives 409 if one has something else at that address.

| option | why not |
|---|---|
| Read every name for every revision | An address that is eight names deep would need eight cohorts, to guard against a chance of one in a million. |
| Serve the folder that was saved first | Both proofs are of one term, and may have one stamp or none, so nothing shows which that is. |

**Cost.** An address with a seq below 65,536 takes a read for each of its names, and gets 503 while one of those is refused. A changed program can still give two of its own folders one high number on purpose. The reading room's links name the folder and its hash, and do not depend on this.

**Tests.** `TestAWriterWhoseClockIsBehindDoesNotGiveAllBlocksOneNumber` in `quorum`, and `TestAnAddressWithARevisionNeverGivesANamesakesBytes` in `gateway`.
