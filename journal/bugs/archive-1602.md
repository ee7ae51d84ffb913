# archive-1602: `add` published the draft of a killed restore

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** The revision had a hidden file with a part of another, and nothing warned of it.

**Cause.** `add` did not know the names of drafts.

**Fix.** It leaves out each file or link with such a name, and warns.

**Cost.** A file that only happens to have such a name must be renamed to be stored.

**Test.** `TestWhatARestoreHasLeftIsNeverAdded` in `archive`.
