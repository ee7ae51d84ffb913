# repair-853: Newcomers that fill their seats slowly report each other for omissions

Status: open.

**Found by.** A run of the lab that [starved a network during a repair](../leads.md#starved-networks).

**How it showed.** Two honest newcomers had not filled their seats after 90 s, with the timers of `up`. Each filed an `omission` against the other. No other peer did, and the stewards' audits found both innocent. It showed in one of the two runs whose logs were kept.

**Cause.** An auditor allows a member the time that the auditor's own store would take to copy, since peers hold about as much as each other. A newcomer's store is nearly empty.

**Fix.** None was tried. An auditor could excuse a lack while it is filling its own seats, but a liar that can keep it filling would then never be reported.

**Cost.** None.

**Test.** `TestANewcomerGivesAnotherTheTimeToFillItsSeats` in `internal/protocol/repair` is marked.
