# archive-241: On exFAT, a name with an overlong slash left its folder unreadable

Status: fixed. It is what [archive-231](archive-231.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A stored name had a slash in a form that UTF-8 forbids. `restore` onto exFAT exited with 0, and the folder could then be neither listed nor removed.

**Cause.** The driver stores that as a real slash, and the kernel refuses a listing that has one.

**Fix.** Such a name is named and left out too, on a disk that ignores case.

**Cost.** As for archive-231.

**Test.** `TestANameThatIsNotUTF8DoesNotReplaceTheOneThatItDecodesTo` in `archive`.
