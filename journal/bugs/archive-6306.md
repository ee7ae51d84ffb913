# archive-6306: a bucket was deleted over puts that got 200

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Puts during a `DeleteBucket` were acknowledged, and then read as `NoSuchBucket`.

**Cause.** It listed the bucket once, and nothing kept puts out afterwards.

**Fix.** It takes the bucket's turn, which puts share, and aborts each upload with a fence. It lists again after its tombstone, and makes the bucket again if another gateway has saved an object.

**Cost.** Three listings in place of one. Puts to an empty bucket wait for its delete.

**Tests.** `TestABucketIsNotDeletedOverAPut`.
