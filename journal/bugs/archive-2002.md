# archive-2002: `orders` and `cancel` missed the orders on some S3 objects

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** With `--prefix "s3/maps/my films/"`, both found nothing and exited with 0. A `cancel` of an object by name left the orders on its chunks until the next `gc`.

**Cause.** The prefix was compared with the block's name, in which a space and a tilde are escaped. Only a folder's chunks were tended.

**Fix.** The prefix is escaped as a key is, and an object's chunks are tended as a folder's are.

**Test.** `TestOrdersOnObjectsArePickedByTheirKeysAndCancelledWithTheirChunks` in `cmd/lanternpost-s3`.
