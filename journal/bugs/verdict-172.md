# verdict-172: `reseed` dropped the seeds that were given by host name

Status: fixed.

**Found by.** It was a lead from the work on other fixes, and a test confirmed it.

**How it showed.** A seed that was given by host name lost that name as soon as it answered at its own address. One that was not heard was gone after the second `reseed` of a large network. The guide advises both host names and repeated reseeding.

**Cause.** Peers that answered took the place of their old entries, and the room for old seeds went to those that the last `reseed` had put first.

**Fix.** Up to 16 seeds with host names are always kept, with the addresses at which they answer added. Those that have been there longest go last, so peers that announce names cannot push them out. A gateway's `/genesis.json` does the same.

**Cost.** Names that have gone dead can take up half of the 32 places, until somebody takes them out of the file.

**Test.** `TestSeedsThatHaveHostNamesOutlastEveryReseed` in `client`.
