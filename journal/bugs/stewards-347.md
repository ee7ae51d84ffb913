# stewards-347: An expired invitation admitted after a long outage

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/8`.

**How it showed.** The stewards were off for over an eighth of a charter's life, and returned before the peers. An invitation that had expired meanwhile registered a collection. That broke P72.

**Cause.** The ledger's time stays at the start of the outage until the peers bear the stewards' clocks out, and expiry went by that time alone.

**Fix.** A steward answers `busy` to an admission that has expired by its own clock. A leap also no longer counts as borne out merely because no peer is live.

**Cost.** A steward whose clock is far ahead leaves such admissions to the others. A lying steward can still hand one in during that window.

**Test.** `TestAnExpiredInvitationAdmitsNobodyWhileALeapIsHeldBack` in `internal/steward`.
