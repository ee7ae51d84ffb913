# archive-192: `add` dropped a folder's title if it could not read the last manifest

Status: fixed.

**Found by.** It was a lead from the work on other fixes, and a test confirmed it.

**How it showed.** The bytes of a titled folder's newest manifest were refused. An `add` without `--title` saved a revision with no title, and did not say so.

**Cause.** `add` goes on without the old manifest, so that a lost one stops no backup. It then began from nothing, as it does after a tombstone.

**Fix.** It takes the title from the newest of the last four revisions that can be read, but not from beneath a tombstone. If that is not the newest revision, the title may be out of date or gone, and it warns (`Folder.TitleUnsure`). A title that only the unreadable manifest had cannot be known.

**Cost.** Up to four more reads, each within the timeout, when the newest manifest cannot be read and no title is given.

**Test.** `TestAFolderKeepsItsTitleThoughItsNewestManifestCannotBeRead` in `archive`.
