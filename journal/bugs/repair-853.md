# repair-853: Newcomers that fill their seats slowly report each other for omissions

Status: fixed.

**Found by.** A run of the lab that [starved a network during a repair](../leads.md#starved-networks).

**How it showed.** Two honest newcomers had not filled their seats after 90 s, with the timers of `up`. Each filed an `omission` against the other. No other peer did, and the stewards' audits found both innocent. It showed in one of the two runs whose logs were kept.

**Cause.** An auditor allows a member the time that the auditor's own store would take to copy, since peers hold about as much as each other. A newcomer's store is nearly empty.

**Fix.** When the time for its own store has run out, an auditor asks the cohort's other members how much they hold. It allows the time for the most that over f of them name, up to 26 GB. So f liars can add nothing, and any number can put a report off for no longer than the 15 hours of P5.

To excuse every lack while the auditor is filling its own seats would let a liar that keeps it filling go unreported.

**Cost.** Five more requests for each audit that finds a lack past that time. An auditor that hears from no more than f members with full stores still goes by a store that is too small.

**Test.** `TestANewcomerGivesAnotherTheTimeToFillItsSeats` and `TestLiarsCannotWinEachOtherEndlessTimeToFillTheirSeats` in `internal/protocol/peer/repair`.
