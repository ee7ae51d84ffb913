# A gateway that faces the public

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has:** `--only`, `--deny` and pages without volunteers' names. They bind one gateway, and hide nothing from peers, so the third promise stands.

## The problem

A gateway served whatever any invited owner had stored, under its operator's name, and could refuse nothing. Its `/peers` and its genesis gave volunteers' home addresses to any visitor.

## Chunks

To refuse a path under `/files` is easy, but the gateway's own reading room would go on showing the file: it asks for chunks, which do not say whose they are.

| option | why not |
|---|---|
| Leave chunks alone | The file would be one click away. |
| Refuse all chunks once anything is denied | One entry would close the reading room. |
| Have the operator list chunks | A large file has thousands, and each revision may have others. |
| Search a folder only when its manifest is served | A link to a chunk would work after each restart. |
| **Search first, then every ten minutes, and whenever a manifest is served** | Chosen. Pages that revisions share are read once. A folder that cannot be searched gets 503, since not to know is no reason to serve. |

The price is that a pack goes with any file in it. A gateway with no deny file pays nothing.

## The file

A collection's id and a SHA-256 look alike, so such a line denies both. A remark after a path, or a `%20` in it, can be read in two ways, and both are denied, since a line that silently denies nothing is the worse fault. For the same reason a pattern or a second column is refused.

`--shelve` and `--collection` also name collections, but they have never kept a reader from others, so the limit has a flag of its own.

## Not done

The stewards cannot have peers withhold anything. That would change the third promise.
