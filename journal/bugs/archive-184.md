# archive-184: On exFAT, a name that is not UTF-8 could replace another file in silence

Status: fixed.

**Found by.** A trial of folders and moves, on the real programs.

**How it showed.** A folder had `cA`, and a name with an overlong form of the same letters. After a restore to exFAT the first had the bytes of the second, and neither was named. A surrogate pair, as Java writes it, did the same to the character that it stands for.

**Cause.** The driver decodes such bytes, and the check of [archive-121](archive-121.md) did not foresee that.

**Fix.** A path that is not UTF-8 also claims the path that this driver would read it as.

**Cost.** Any disk that ignores case is taken to read names so, and the second of such a pair is named and left out.

**Test.** `TestANameThatIsNotUTF8DoesNotReplaceTheOneThatItDecodesTo` in `archive`.
