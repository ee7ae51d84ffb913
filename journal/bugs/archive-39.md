# archive-39: `add` did not write an unchanged manifest again if it was unanchored or forked

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reading, and then in a test: the guide says to write such a revision again, and `add` reported it as saved and wrote nothing.

**Cause.** Only the manifest's bytes and freshness were compared.

**Fix.** An unanchored or forked manifest is written again.

**Cost.** None.

**Test.** `TestAddingAgainReplacesAManifestThatIsUnanchoredOrForked` in `archive`.
