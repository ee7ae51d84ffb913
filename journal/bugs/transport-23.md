# transport-23: A flood from a writer's own address shuts that writer out once it has no credit

Status: open. It is what is left of [transport-4](transport-4.md).

**How it showed.** A stranger sent 20,000 small requests a second under a hundred identities. A writer without credit at the same public address got a turn for none of its 40 datagrams. One at another address got its turns.

**Cause.** The small rate that no other can take belongs to an account, and all strangers at one address have one account.

**Fix.** None was found. A rate for each identity would have no bound, since identities cost nothing. To share the account's rate between its identities fails for the same reason: nothing tells the writer from one more of the stranger's.

**Cost.** None.

**Test.** `TestAWriterWithoutCreditGetsTurnsBesideAFloodFromItsOwnAddress` in `internal/transport`, marked as expected to fail.

**Meanwhile.** If somebody who shares your public address floods a cohort, your writes there can fail once several have been refused; write from another address, and nothing that was saved is harmed.
