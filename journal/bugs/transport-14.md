# transport-14: A lying member could make its caller send without end, and spoil its round trips

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** 117 KB of answers made a caller send 10 MB. An answer to a call that had not been sent made the client expect a round trip of 40,000 hours.

**Cause.** Each *wait* allowed another *again* to repeat the whole request. An answer to an unsent call was timed from the zero time.

**Fix.** A call is repeated on demand at most 16 times, and beyond that only in proportion to the reply that has come. Answers to a call that has not been sent are dropped.

**Cost.** None.

**Test.** `TestATargetCannotHaveARequestRepeatedWithoutEnd` and `TestAnAnswerToAnUnsentCallIsNoRoundTrip` in `internal/transport/datagram`.
