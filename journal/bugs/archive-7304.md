# archive-7304: `erase` refused the chunks of a folder whose name lies in another's

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After an interrupted `add` of `photos/2020`, `erase` exited with 2 if `photos` was a folder too, and the chunks stayed.

**Cause.** A name with no content in its log was taken for a path in the folder above.

**Fix.** `erase` sweeps first, and refuses only if that has found nothing.

**Cost.** The refusal comes after a listing.

**Tests.** `taking-down.txtar` in `cmd/lanternpost`.
