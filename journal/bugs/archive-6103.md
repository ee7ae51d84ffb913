# archive-6103: `erase` of a multipart object exited with 0 and erased nothing

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A stranger's `export` had every byte afterwards.

**Cause.** The upload's deleted parts still named the chunks, and a sweep of one name left them with no doubt.

**Fix.** `erase` includes the uploads in the object's roster. Every sweep ends with a balance, in which what is due and left, void, or without a stamp for too long is a doubt.

**Cost.** `gc` and `erase` exit with 4 in cases where they were silent.

**Tests.** `TestTheEndOfAnUploadIsNoOrderAndIsErasedWithItsObject`, `TestAnErasureThatIsDueAndNotMadeIsNamed`.
