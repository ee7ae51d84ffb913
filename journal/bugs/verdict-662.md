# verdict-662: With a short `--timeout`, `findings` passed off a few peers as the whole network

Status: fixed. It came with the fix of [verdict-492](verdict-492.md), and is in no release.

**Found by.** An independent test of that fix, on the real programs.

**How it showed.** With one steward paused, `findings --timeout 1s` said "no findings at 7 peers" and nothing else, though some of the other 28 had damaged copies. That broke P77 and P79.

**Cause.** When the answers of a few known peers stood in for the survey, its coverage counted only those peers, and so looked complete.

**Fix.** Such a result is marked `Partial`, and `findings` says on stderr that the time ran out.

**Cost.** None. As in `df229703`, a silent steward can still use up so short a limit, and the other peers are then not heard.

**Test.** `TestFindingsSaysWhenAFewKnownPeersStandInForAll` in `internal/protocol/client/survey`.
