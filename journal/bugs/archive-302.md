# archive-302: A slip in a path destroyed local files

Status: fixed.

**Found by.** An independent test of leads from the code, on the real programs. Listed as `leads/5`, `leads/6` and `leads/11`.

**How it showed.** `restore --path ""` or `--path ..` restored everything over newer files, against P40. `--proof`, `--receipt` and `-o` replaced the input or `identity.key`. An empty `--proof` was ignored, and `put -` with a closed stdin emptied a block.

**Cause.** An empty flag could not be told from none, and `..` was cleaned away. Outputs were compared only with each other, and only once the work was done.

**Fix.** One check looks at every argument that is a path, before any command runs. None may be empty, and no output may be an input, a file of the tree that is added, a secret key or one of a home's own files. `restore` refuses a path that is not inside the folder, and replaces no key. A closed stdin is refused.

**Cost.** `--path .` and `--path /` are refused too, since unset variables leave those. A stdin that is the null device open for writing, as Python's `DEVNULL` is, counts as closed.

**Test.** `testdata/slips.txtar` in `cmd/lanternpost`.
