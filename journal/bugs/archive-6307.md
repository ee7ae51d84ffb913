# archive-6307: a part that raced a completion kept its space

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It got 200, and no call listed it or `gc` freed it.

**Cause.** A completion listed the parts while the upload still took more.

**Fix.** It closes the upload first, as an abort does. A part looks at its upload afterwards even if its write has failed or its client has gone.

**Cost.** One more small write for each completion.

**Tests.** `TestAPartThatRacesACompletionIsNotLeftBehind`.
