# verdict-173: `reseed --seed` with a peer's address dropped its host name

Status: fixed. It is what [verdict-172](verdict-172.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A seed had a host name, and one `reseed` was given the same peer by its address. The name was gone from the file.

**Cause.** Only the first entry of each peer was looked at for names.

**Fix.** A later entry's names are kept, before the addresses that were given.

**Cost.** None.

**Test.** `TestASeedThatIsGivenByItsAddressKeepsItsHostName` in `client`.
