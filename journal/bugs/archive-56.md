# archive-56: `add` could publish a gateway's token

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A `gateway.token` that appeared after `add` had looked the tree over was saved with the rest. So was one that the first look had not reached, because a file before it had just been removed.

**Cause.** Only the first look refused a token. Keys were checked again as they were read.

**Fix.** Each file is checked as it is read.

**Cost.** None.

**Test.** `TestATokenThatAppearsDuringAnAddIsNotPublished` in `archive`.
