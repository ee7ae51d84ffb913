# archive-6709: `--repair-from` could not mend a large object

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Given the very file that was put, it uploaded nothing and blamed the copy.

**Cause.** It cut the copy as `add` would, and objects are cut otherwise.

**Fix.** It cuts where the stored lists say. Only below a list that is lost does it cut anew, as that list's writer did. No copy shows where the parts of an upload ended, so if their list is lost it says that.

**Cost.** None. It reads less of the copy.

**Test.** `TestRepairMendsAnObjectHoweverItWasCut` in `archive`.
