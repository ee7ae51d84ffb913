# archive-6706: `add` said saved over rot that a lost list hid

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A file's list and some of its chunks had rotted. `check` exited with 8, `add` sent only the list and exited with 0, and the file stayed lost.

**Cause.** No check could go below the list, so no member had read the chunks, and `add` took their word.

**Fix.** An `add` that finds the manifest, a page or a list lost ends with a check and a repair from the tree. It notes that in the home first, so an interrupted one still owes it. To send everything again would have cost the whole folder.

**Cost.** Such an `add` takes as long as a check.

**Test.** `TestAnAddThatMendsAListMendsWhatItHid` in `archive`.
