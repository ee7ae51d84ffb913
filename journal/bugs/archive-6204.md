# archive-6204: `import` passed over a lost proof unasked

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It wrote the first and the third revision. The second could then never be put in, though it turned up again.

**Cause.** The index's losses were only reported at the end.

**Fix.** The import is told of them, and stops at one as it does at lost bytes, unless `--publish-incomplete` is given.

**Cost.** None.

**Test.** `TestAnImportStopsAtALostProof` in `client`.
