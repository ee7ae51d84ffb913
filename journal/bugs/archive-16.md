# archive-16: `add` published the owner's secret key if the shell had reached its working folder through a link

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With a relative `--home` that had `..` in it, `add` stored the home, and anyone could fetch `identity.key`. Any other home's key was always stored.

**Cause.** The only guard compared paths, and `filepath.Abs` removes `..` before links are resolved.

**Fix.** `Add` looks at the first bytes of every file, and refuses a key of any home under any name. It looks for `identity.key` and `gateway.token` before it uploads anything. The guard on paths resolves links first.

**Cost.** One more small read for each file. A key inside a tar or zip file is not noticed.

**Test.** `TestAddRefusesTheHomeHoweverTheWorkingFolderWasReached` in `e2e/outside`, and `TestNoHomesSecretIsAddedUnderAnyName` in `archive`.
