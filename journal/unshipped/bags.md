# Bags

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has:** `add` checks every BagIt bag in a tree before it uploads, and `restore --bag` writes one.

## The problem

`add` saved a bag with a corrupt file and exited with 0. From then on the network proved, and `check` confirmed, bytes that the depositor had never sent.

## When to check

| option | why not |
|---|---|
| While the files are uploaded | It saves one reading. But the chunks of a refused bag would be public, and count against the quota until `gc`. |
| Only the files that have changed, by their stamps | Rot beneath the file system changes no stamp, and a stamp has only a SHA-256. |
| **Read the bag first** | Chosen. That reading also takes each file's SHA-256, and the upload fails if a file then has another. |

The bag is judged as it would be stored, after `--exclude`. Bags below the top count, since a deposit is often a folder of them.

Where tools differ in how they write a path, each reading is tried. That is no guess, since the hash then decides.

The parser is on the standard library and `x/text`, which the program had already.

## Writing one

A second `--bag` into a finished bag is refused, since somebody may have edited its `bag-info.txt`. Links are refused, since a manifest has no way to name one, and to follow or drop them would break the receipt.
