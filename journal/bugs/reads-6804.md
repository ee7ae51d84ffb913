# reads-6804: Pages showed an order to prune as a save or as the delete

Status: fixed.

**Found by.** A test in Chromium, on real processes.

**How it showed.** The block page listed a prune as a plain save or as the deletion, and named revisions that never existed. After `delete` and `gc`, the reading room's history did not say that the folder was withdrawn.

**Cause.** An order repeats the newest revision, and the pages showed only what it repeats. The bound that `gc` gives is one above a revision's number.

**Fix.** The block page says what each revision does, and names a bound only if it is a listed revision. The room says of a tombstone that prunes that the folder had been withdrawn by then.

**Cost.** None.

**Test.** `TestAnOrderIsNotShownAsTheWriteThatItRepeats` in `dashboard`, and "a folder's history says that it was withdrawn" in `web/test/room.test.ts`.
