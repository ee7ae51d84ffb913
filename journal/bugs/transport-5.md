# transport-5: One member could stop all of a client's reads of bytes, by answering one call slowly

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The liar shrank the client's shared window by losing fragments, and then filled it with a reply that it trickled. A read from six honest members made no progress for 40 s.

**Cause.** A call for bytes waited for room in the window, and one target could hold all of it.

**Fix.** However full the window is, three targets may each have a call under way, which is more than may lie in a cohort. While others use the window too, one target is given only a third of it. So a liar can still shrink the window, but the honest members' bytes keep coming, and those widen it again.

**Cost.** The window can be exceeded by two calls of eight fragments. A client that reads from just two targets uses two thirds of it.

**Test.** `TestOneMembersTrickleDoesNotStopAClientsReads` in `e2e`.
