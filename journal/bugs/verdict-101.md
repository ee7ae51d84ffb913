# verdict-101: Two liars could still replace the words of a finding that one member had made

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Two members repeated an omission that a third reported, each in its own words, and `findings` gave only theirs. One member did the same with two friends that had no seat.

**Cause.** [verdict-94](verdict-94.md) added only one other wording, and none if more than f peers gave the first, with seats or without.

**Fix.** Up to f other wordings are added. Those of members are added unless more than f members give the first. Liars of several cohorts could still do it, which was [verdict-111](verdict-111.md).

**Cost.** The details of some findings are longer, by at most f wordings of 200 bytes.

**Test.** `TestSeveralLiarsCannotReplaceTheWordsOfALoneMember` in `internal/protocol/client/survey`.
