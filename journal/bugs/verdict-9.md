# verdict-9: One slow member held up `where` for as long as it kept sending

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Six members said at once that there was no such block, and `where` waited an hour for the seventh.

**Cause.** It was patient without limit until more than f copies had come.

**Fix.** After each answer it waits for as long as a third of 1 Mbit/s needs for the largest copies from those still unheard, which is 31 s for one. It then calls them too slow, and a search through a folder asks them again only for [blocks that nobody else holds](verdict-102.md).

**Cost.** None.

**Test.** `TestOneSlowMemberCannotHoldUpWhere` in `internal/protocol/client/survey`.
