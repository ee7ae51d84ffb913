# handover-5: Members that had just lost their disks counted as holders

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Two seats stayed bare for their sleepers, though three other members had come back with empty disks. Only two members had the bytes.

**Cause.** A member counted as holding the bytes by when it came to its seat, and a new store did not change that.

**Fix.** A member with a new store counts as one that has just filled a vacancy, both for stand-ins and for whether a leaver can be spared.

**Cost.** Stand-ins fetch the bytes sooner.

**Test.** `TestACohortWhoseMembersHaveJustLostTheirDisksWaitsForNobody` in `internal/protocol/steward/ledger`.
