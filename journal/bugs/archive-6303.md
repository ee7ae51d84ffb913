# archive-6303: unsigned bytes were saved if the closing chunk was left out

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** The headers of one upload stood for any content of its length. By reading the code we also found that chunks signed with ECDSA were saved unchecked, with their framing, and that a trailer could be announced and never checked.

**Cause.** The front end checks a chunk only when it meets the next.

**Fix.** Its input ends with an error, so only the closing chunk ends a body. The other two are refused.

**Cost.** One more copy of such a body in memory, 64 KiB at a time.

**Tests.** `TestOnlyWhatWasSignedIsSavedFromChunks`.
