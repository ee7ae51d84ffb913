# writes-42: A release could drop the last bytes just as upkeep took them back

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A holder's disk had failed to read the last bytes of a revision, so they were set aside, and the members gave receipts for the proof alone. The disk came back, and upkeep took the bytes back between the release's two last looks at the copy.

**Cause.** The release first saw that the entry still had no bytes, and then that nothing was set aside. Upkeep does not wait for a release, so bytes that moved between the two looks were seen by neither.

**Fix.** It looks at what is set aside first, and at the entry last, which is the way that the bytes move. Bytes that move the other way were held when the members were asked, so receipts have covered them.

**Cost.** None.

**Test.** `TestBytesThatAreTakenBackDuringAReleaseAreNotDropped` in `internal/protocol/peer/repair`.
