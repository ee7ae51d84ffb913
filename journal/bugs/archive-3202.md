# archive-3202: `add --remove` publishes what it names

Status: fixed.

**Found by.** Giving `--remove` as somebody would who takes it for `--exclude`.

**How it showed.** `add --remove private` exited with 0 and published `private`, if that was new, a file, or edited throughout, in a first `add`, or with `--replace`.

**Cause.** The guard looked only for a file that the last revision had unchanged.

**Fix.** A path to remove that has lost no file must have none that would be stored.

**Cost.** A script cannot give `--remove inbox` on days when the inbox has only gained files.

**Test.** `TestNothingIsPublishedThatWasSaidToBeRemoved` in `archive`.
