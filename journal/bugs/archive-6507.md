# archive-6507: `verify` blamed a signed file for its twin

Status: fixed.

**Found by.** Reading the code, and then a test on real processes.

**How it showed.** Beside a signed name with a composed accent lay the same name decomposed. The signed file was listed as added, and the other was not.

**Cause.** A decomposed name was taken for the composed one even if the disk listed that too.

**Fix.** It stands in only for a name that is left over once the whole disk has been listed.

**Test.** `TestVerifyBlamesTheTwinOfASignedFile` in `archive`.
