# Keys that the index derives, and store format 4

## The problem

The index gained keys for names, for orders that hide, and for segments with erased bytes, while every version number stayed as it was. So `df229703` and `7748687b` opened such a store, wrote to it, and saved the index with the mark that said that the names were complete.
After a second upgrade `ls --blocks` exited with 0 and left out what had been written in between, and `gc` erased the chunks of a folder that had been renamed meanwhile. Both were shown on the real programs.

## Options

| option | what it leaves |
|---|---|
| Only the empty file `v4-format`, which older releases refuse | A disk with no free inode cannot make it, and an operator can delete it. The next set of keys could repeat the mistake. |
| Rebuild every index at the upgrade | It reads the whole log of every peer at once, while all nodes restart together. |
| Drop the marks of completeness when the keys are stale | It mends the names, but not the orders, which have no step that reads them again. |
| Save with the keys the position in the log that they cover, and rebuild if the rest of the index is at another | One key, written with each checkpoint. |

## The choice

The first and the last, and the index's version is 7. The file `v3-format` is renamed, which needs no inode. An index that has no such position has never had the keys: its log has no order that hides, and its names are read at the first listing. So a released store opens without a rebuild.

Pebble's own format is now named, and is the one that every release has written. With `FormatNewest`, a newer library would have converted each index for good, with no change of our version.

`TestNamesAndOrdersThatTheIndexHasLeftBehindAreNoticed` and `TestAReleasedStoreListsEveryNameAndKeepsOutItsRelease` in `internal/storage/store` show both cases.
