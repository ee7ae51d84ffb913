# transport-23: A flood from a writer's own address shut that writer out once it had no credit

Status: fixed. It was what was left of [transport-4](transport-4.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A stranger sent 20,000 small requests a second under a hundred identities. A writer without credit at the same public address got a turn for none of its 40 datagrams. One at another address got its turns.

**Cause.** The small rate that no other can take belongs to an account, and all strangers at one address have one account. The rest went to whoever asked first.

**Fix.** Something does tell the writer from the flood: the flood's identities have been taking the turns, and the writer has not. Half of the strangers' rate is now a fair bucket by identity, in which those who have had more must leave more for others. The whole rate is what it was. One useful write then earns the writer its credit again.

**Cost.** None. With thousands of identities a flood leaves the writer a turn or two at once, and after those an equal share. With tens of thousands it leaves only an equal share, but then it needs a key derivation for each request, and those are rationed by address.

**Test.** `TestAWriterWithoutCreditGetsTurnsBesideAFloodFromItsOwnAddress` and `TestAWriterThatHasJustRunOutOfCreditComesBeforeAFloodOfManyIdentities` in `internal/transport`.
