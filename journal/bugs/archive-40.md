# archive-40: The error of an `add` over the quota advised a delete and a prune, which cannot help

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** The chunks of the failed `add` filled the quota, and following the advice freed none of them.

**Cause.** The command passed on the members' advice, which is for blocks.

**Fix.** The error says that the chunks stay, and how to raise the quota and resume. Freeing chunks is still a missing feature, as the documents say.

**Cost.** None.

**Test.** `TestAnAddOverTheQuotaAdvisesWhatCanHelp` in `internal/app/cli`.
