# archive-6202: An import turned an erasure's tombstone into a delete in force

Status: fixed.

**Found by.** Reading the code.

**How it showed.** A tombstone that only repeated a delete, and had outlived it, was copied as a plain delete. `gc` would erase by it, whoever had given the first.

**Cause.** An import copies no erasure, and a tombstone without one is a delete.

**Fix.** Such a copy is void if there is content beneath it, and otherwise gives no order.

**Cost.** The owner gives that delete again to free the space.

**Test.** `TestATombstoneThatOnlyRepeatedADeleteIsNoDeleteInForce` in `client`.
