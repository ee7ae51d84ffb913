# When a restore's marker comes and goes

**What ships.** A marker says that some restore has left files missing. It goes exactly when that has become false, and it is no part of its tree.

## The problem

[The first marker](bugs/archive-3205.md) was built from a draft's parts, and had four bugs within a day. It [stayed](bugs/archive-6700.md) when it was false, [went](bugs/archive-6701.md) while it was true, [passed for a file](bugs/archive-6702.md), and [held up deletions](bugs/archive-6703.md).
Its removal asked whether its maker was dead, which is a draft's question. It was also decided in three places, one of them before the restore knew its own outcome.

## The rules

- It is removed at a restore's end, by one that has left nothing missing and is for the same collection, name, target and files.
- Any other removes it only when nothing is left for it to speak of: the target has been compared with the revision and matches, or the marker's folder is otherwise empty and is about to go.
- A lock that is seen to be held protects it. A lock that cannot be asked for does not.
- What makes nothing missing does not wait for room for it.
- A restore that ends with something missing tries each of its folders for one, and says so if none takes it.

## Options

| option | why not |
|---|---|
| Go back to guessing from drafts | A restore that fails cleanly leaves none. |
| A note in the home | Another home or user may add the tree. It would cover a target that takes no file, but a restore has changed nothing there. |
| Restore beside the target, and rename | It needs twice the room, and cannot resume in place or serve a mount point. |
| List the missing files in the marker, so that `add` can check them | A killed restore has no time to, and a lost page has no names. |
| **Keep the file, and decide its end in one place** | |
