# store-390: After an upgrade, certificates filled stores and stopped stamps

Status: fixed.

**Found by.** An independent test of upgrades. Listed as `upgrade/4`.

**How it showed.** Stores that `7df0df12` had filled to three quarters with small blocks were full soon after the upgrade. Writes were refused, and in half of the runs saved revisions got no stamps.

**Cause.** Members certified every old revision whatever room they had, and certificates could use all the room that is kept for stamps.

**Fix.** A revision from before certificates, which its term backs already, gets one only while the store has twice the room at which it is full. No certificate takes the last half of the room for stamps.

**Cost.** Old revisions in a store that is nearly full stay without certificates until it has room and is restarted.

**Test.** `TestCertificatesLeaveRoomForStamps` in `internal/storage/store`, and `TestCertificatesForOldRevisionsDoNotFillAStore` in `internal/protocol/peer/repair`.
