# client-1018: `IfUnwritten` without `IfAbsent` wrote with no condition

Status: fixed.

**Found by.** An independent test of the clients, from reading the code.

**How it showed.** `Put` with only that option replaced a revision, and reported success.

**Cause.** The option only narrowed `IfAbsent`, and was ignored without it.

**Fix.** It is a condition by itself.

**Cost.** None.

**Test.** `TestIfUnwrittenIsAConditionByItself` in `client`.
