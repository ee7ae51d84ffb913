# archive-183: A link that was right already stopped a restore into a read-only target

Status: fixed.

**Found by.** A trial of folders and moves, on the real programs.

**How it showed.** A target was read-only, with a link already right in it, and lacked a file in a folder below. The restore failed with "permission denied", and did not put that file back. It is the case of [archive-132](archive-132.md), with a link.

**Cause.** A restore made every link anew, though it leaves a file that is right.

**Fix.** A link that has the right target and time is left as it is.

**Cost.** None.

**Test.** `TestALinkThatIsRightIsNotMadeAgain` in `archive`.
