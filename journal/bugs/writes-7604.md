# writes-7604: A confirmation misses an aborted write that only a former stand-in has

Status: open.

**Found by.** Reading the code, for [7603](writes-7603.md).

**How it showed.** In a test. A member got its seat after a block's newest revision, was alone in voting for an aborted write, and lost its seat. A command with nothing to do succeeded. When that proposal came back, the next conditional write finished it.

**Cause.** The client knows the members of the newest revision's term and of the present one, but not of those between. For a block with no revision it knows only the present ones. And a `cancel` that finds nothing to do writes nothing when it cannot confirm, so it misses a lone vote at any member that is silent or away.

**Fix.** None yet. To write unless the newest revision is of the present term would close it for `add`, but any restart of a member would then give each unchanged tree a new revision. To follow the charters back takes a request for each term, and was not built.

**Cost.** None.

**Test.** `TestAConfirmationOutlastsAWriteThatAFormerStandInBringsBack` in `internal/protocol/client/quorum`.
