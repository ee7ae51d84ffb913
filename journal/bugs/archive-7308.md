# archive-7308: the parts of a revoked key's uploads keep their chunks, and `gc` does not say so

Status: open.

**Found by.** Reading the code.

**How it showed.** An object that a writer had uploaded in parts is deleted after that writer was revoked. `gc` exits with 0, and the chunks stay in the quota.

**Cause.** The deletes that end an upload are its writer's orders, and become void with it. `orders` does not list them.

**Fix.** None yet. A sweep could give those orders again for an upload that was completed. Meanwhile `erase` of the object names the parts, and the owner can delete them by name.

**Tests.** `TestASweepFreesOrNamesTheChunksOfARevokedKeysUploads`, which is marked as expected to fail.
