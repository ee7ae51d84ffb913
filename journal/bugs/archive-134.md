# archive-134: An invitation of `753a175` was called damaged

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `join` and `register` said that a whole invitation was damaged, and asked whether all of it had been copied. Copying it again could not help.

**Cause.** Invitations gained a field after that release, and kept their prefix.

**Fix.** The error names both causes, and says to ask for a new invitation. The old one cannot be honoured, since its network has older rules, which this release's stewards refuse.

**Cost.** None.

**Test.** `TestAnInvitationOfAnOlderReleaseIsNotJustCalledDamaged` in `internal/wire/record`.
