# archive-7104: a home's secret was saved in an object's metadata

Status: fixed.

**Found by.** A test of the fix [archive-6501](archive-6501.md) on real processes.

**How it showed.** A key in `x-amz-meta-` got 200.

**Cause.** Only bodies were searched.

**Fix.** So are the keys, headers, metadata and tags that a request brings.

**Cost.** None.

**Test.** `TestASecretIsRefusedInWhatDescribesAnObject`.
