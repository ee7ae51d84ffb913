# archive-7100: with one member silent, each request with nothing to do took seconds

Status: fixed.

**Found by.** A test of the fix [archive-6305](archive-6305.md) on real processes.

**How it showed.** With one peer of seven paused, a delete of an absent key took 1.8 s, and left an order.

**Cause.** A confirmation needs every member, and waited for the silent one at every call. The write that followed was a plain delete.

**Fix.** The client remembers whom a confirmation has given up on. Until it hears from that member, it makes one short round, which still needs every promise. The write for an absent key is a fence.
We did not go by the mark that reads set for a silent peer. A hiccup sets that, and would make an unchanged `add` write a revision.

**Cost.** The first confirmation still waits, and each later one adds 30 ms or two round trips. While a member is silent, each absent key that is deleted leaves a tombstone of about 2 KiB, since only a write stops one that is unfinished.

**Test.** `TestConfirmationsWaitOnlyOnceForASilentMember` in `quorum`, and `TestADeleteOfAnAbsentKeyGivesNoOrderWhileAMemberIsSilent`.
