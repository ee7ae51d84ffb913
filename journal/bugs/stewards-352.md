# stewards-352: A missing steward was not named, and a read-only disk was blamed on the firewall

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/5` and `field/5`.

**How it showed.** `status` only counted the stewards who answered. After the others had restarted, nothing named a dead one. A steward whose disk had turned read-only was reported as unreachable. That broke N62 and P81.

**Cause.** Only a steward that answered could be the subject of a sentence. One whose link key was unknown passed for connected. One that had stopped consensus for its disk did not say so when asked.

**Fix.** `status` and `stewards` name those who do not answer, and an unknown link key counts as no connection. A steward that waits for its disk says so, and complaints about its port are left out.

**Cost.** None.

**Test.** `TestTroublesNameTheMissingStewardAndTheDisk` in `internal/protocol/common/council`, and `TestAStewardWithAFullDiskSaysThatItIsStalled` in `internal/steward`.
