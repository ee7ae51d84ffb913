# stewards-472: If every steward is restored from a backup or excused with `--without`, the ledger forgets what was agreed since, and an epoch can be signed twice

Status: open. Listed as `K3` and `K4`.

**Found by.** It was admitted before, and had no test.

**How it showed.** An invitation that was cancelled after the backups admits again, and nothing reports it. That breaks P72.

**Cause.** Only another steward, or an epoch that a running peer holds, gives a backup away. See [the decision](../one-history.md).

**Fix.** None has been tried. Peers could witness every block of the ledger, and not only epochs.

**Cost.** None.

**Test.** `TestACancelledInvitationStaysCancelledWhenStewardsAreRestored` in `internal/steward`.
