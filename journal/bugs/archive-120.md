# archive-120: A refused PUT with a large body saw a reset instead of its status

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Python's `urllib` sends all of a body before it reads. With 20 MiB it got "connection reset" every time, in place of 401 or 413, and with 2 MiB now and then. A script could not tell that from a write of unknown outcome.

**Cause.** The gateway answered, and then closed the connection on the unread body.

**Fix.** It sends the whole reply first, and then discards the body until that ends or is due.

**Cost.** A refused write can keep its connection for as long as any other request: 10 s, or two minutes with the token. A body that takes longer is still cut off. An independent review found that a stranger can hold a connection no longer than before.

**Test.** `TestARefusedWriteHearsItsStatusHoweverLargeItsBody` and `TestARefusedWriteCannotHoldItsConnectionWithAnEndlessBody` in `internal/app/gateway`.
