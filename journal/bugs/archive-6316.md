# archive-6316: a grant for a bucket could not upload in parts

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** awscli got 403 for every file over 8 MB, and a prefix with a space covered no key.

**Cause.** Uploads and parts have names outside the prefix, and keys are escaped in names.

**Fix.** From level 8, members go by `shelf.Grants` too. Below it the refusal says so.

**Cost.** A rule of level 8.

**Tests.** `TestAGrantsPrefixCoversItsOwnUploadsAndNoOthers`, `TestAGrantExtendsOnlyToItsOwnObjectsAndUploads`.
