# stewards-21: Retired members could backdate an anchored proof

Status: fixed, for charters from level 5 of the ledger.

**Found by.** The review from outside of `b1b6fac` listed it as a fault of leaping clocks. A later reading of the specification showed that it needs no wrong clock.

**How it showed.** The writer and t former members of a cohort signed a new revision under their old charter, and it verified as anchored until that charter expired. Members then had it stamped, which made it so for good.
A charter lasts 14 days, and is often replaced within hours. One that was issued while the clocks were years ahead lasted for years.

**Cause.** "In office" meant "before the charter's expiry". That is a guess made when the charter is issued, by a wall clock.

**Fix.** [Horizons](../anchoring.md). A term is closed to stamps when t later members have had theirs, every stamp shows whether it was, and a proof with no stamp is undated.
We had twice concluded that no fix was possible, because we looked only for a better date.

**Cost.** A stamp is 32 bytes longer for each doubling of the cohorts. The proof that `put` returns is undated until it is exported again.

**Test.** `TestRetiredMembersCannotBackdateWhateverTheClocksShow` in `internal/protocol/steward/ledger`, which replaces the test of expiry dates, and `TestRetiredKeysNeverPassAsAnchoredNorOutrankALaterTerm` in `e2e`.
