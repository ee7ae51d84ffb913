# archive-6311: a presigned put was not held to its link

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A body with another hash was saved, and so was the framing of one in chunks. Links from the JavaScript SDK got 501.

**Cause.** The front end checks no payload under a presigned link, and reads no header from a query.

**Fix.** The gateway adds the check or the decoder, and makes headers of such queries once the signature is checked.

**Cost.** None.

**Tests.** `TestAPresignedPutIsHeldToItsLink`.
