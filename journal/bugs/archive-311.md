# archive-311: `--exclude` dropped files that it did not name, and published some that it did

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** `/**/build/**` left out a whole tree that lay below a folder `build`. `**/*[!0-9]*.jpg` left out `2020/2.jpg`. `~/tree/*.pem` published `server.pem` if a file was named `*.pem`. All exited with 0 and no warning.

**Cause.** A wildcard at the start of a path could match the folders above the tree, and the widest reading won. A class could match a slash. A name with wildcards that existed was taken only as a name.

**Fix.** Git's reading [decides](../exclude.md#which-reading-decides) whenever it matches anything. A path that begins with a wildcard does not lead into the tree. No class has the slash in it. A name that exists is read as a glob too.

**Cost.** A few more patterns are refused as having two meanings.

**Test.** `TestPatternsAreThoseOfGitAndRsync` and `TestAPatternWithTwoMeaningsUploadsNothing` in `archive`.
