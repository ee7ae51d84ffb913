# archive-6302: a bucket that was brought back lost its versioning

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** The next put ordered all the recovered versions erased.

**Cause.** `CreateBucket` wrote empty settings over the tombstone.

**Fix.** It takes the last settings from the log. If those are erased and the bucket has objects, it keeps versions.

**Cost.** To delete and make a bucket resets its settings only after `gc`.

**Tests.** `TestABucketComesBackAsItWas`.
