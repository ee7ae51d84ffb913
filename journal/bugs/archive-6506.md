# archive-6506: `find` missed Greek names in another case

Status: fixed.

**Found by.** Reading the code, and then a test on real processes.

**How it showed.** A word that ends in sigma was found only in the pattern's own case.

**Cause.** Names were lowered, and sigma has two small forms.

**Fix.** They are raised first. Full folding was not taken: it makes two letters of some, which `?` would then not match.

**Test.** `TestANameIsFoundInAnyCase` in `internal/app/cli`.
