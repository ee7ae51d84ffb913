# archive-7305: `erase` exited with 0 and left a deleted version

Status: fixed.

**Found by.** Reading the code.

**How it showed.** A version that was deleted above an older one stayed with the peers, and `erase` said that nothing was waiting.

**Cause.** A log is erased from its oldest revision on, so such a delete gives no order. The balance of a sweep looked only at orders.

**Fix.** `erase` names it, says how to be rid of it, and exits with 4. It still cannot erase that version alone.

**Cost.** `erase` reads the object's versions once more.

**Tests.** `TestAnErasureNamesADeletedVersionThatStays`.
