# archive-203: On exFAT, two more kinds of name that are not UTF-8 could replace another file

Status: fixed. It is what [archive-184](archive-184.md) had left.

**Found by.** An attack on that fix, with the real programs and a real exFAT disk.

**How it showed.** A name with an overlong zero in it replaced the file that had the name up to there. One with a value above U+10FFFF replaced another. `restore` exited with 0.

**Cause.** The driver ends a name at a zero, and keeps only twenty bits of such a value.

**Fix.** The check for twins reads names so too. A trial then restored about 430 random names to the real disk with no wrong bytes, and found [archive-204](archive-204.md).

**Cost.** None.

**Test.** `TestANameThatIsNotUTF8DoesNotReplaceTheOneThatItDecodesTo` in `archive`.
