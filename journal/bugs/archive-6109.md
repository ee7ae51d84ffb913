# archive-6109: `cancel --since` opened finished uploads again

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Their bytes were then never freed, and `orders --exit-code` gave 10 after every multipart upload.

**Cause.** An upload ends with ordinary deletes, which were listed and picked as a user's.

**Fix.** They are neither listed nor picked.

**Cost.** None.

**Tests.** `TestTheEndOfAnUploadIsNoOrderAndIsErasedWithItsObject`.
