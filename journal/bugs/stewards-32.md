# stewards-32: Wrong clocks at the stewards alone made charters that last for years

Status: fixed. What remained was [stewards-21](stewards-21.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Half of the stewards' clocks were set five years ahead for a minute. Every charter was renewed to last that long, and its members could backdate proofs for as long after they had retired.

**Cause.** The stewards' clocks were the only evidence of the time, and they look the same after a true outage.

**Fix.** Heartbeats carry the peer's clock. A steward tells the ledger of a leap forward, of over an eighth of a charter's life, only once over half of the live peers show such a time too.

**Cost.** `wire.Heartbeat` has one more field. After an outage of that length, stewards wait up to two heartbeats for the peers. While most live peers have clocks that are far behind, the ledger stays behind as well, and new proofs are unanchored until they are stamped.

**Test.** `TestTheStewardsClocksLeapOnlyIfThePeersDo` in `internal/steward`.
