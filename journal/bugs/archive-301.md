# archive-301: A folder was replaced without `--replace` on an answer that showed nothing

Status: fixed.

**Found by.** Independent tests of folders, of liars and of leads from the code, on the real programs. Listed as `folders/11`, `liars/1`, `leads/9` and a part of `K5`.

**How it showed.** An empty tree or a block replaced a folder that a gap hid. A block replaced one on a single stale member's word, and a lone file replaced one whose manifest had rotted. That broke P43.

**Cause.** The checks took a gap or an unconfirmed tombstone for an unused name, passed over a strict read that had failed, and passed over a list of folders that could not be read.

**Fix.** `put` waits for a confirmed answer, or exits with 4. In a gap the list of folders and the home's floors decide, as [the manual](../../docs/folders.md#what-a-write-replaces) says. A lone file never replaces a revision that cannot be read.

**Cost.** The first `put` to a name in a cohort with a gap also reads the list of folders, after a write-off too. There, adding one file or an empty tree needs `--replace` once, unless the whole list lacks the name.

**Test.** `TestWhatAGapHidesIsNotReplacedUnasked`, `TestABlockIsNotPutOverAFolder` and `TestWhatWouldHideAFolderOrABlockIsRefused` in `archive`.
