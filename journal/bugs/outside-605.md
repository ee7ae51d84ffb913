# outside-605: A copy of `up`'s folder started beside an older or suspended original

Status: fixed. It is what [outside-323](outside-323.md) had left.

**Found by.** An independent test of that fix.

**How it showed.** Beside an original that ran `7df0df12`, or ran `df229703` and was suspended, the copy moved to other ports and started.

**Cause.** Those releases hold no claim. `up` sent a request that `7df0df12` does not know, and took the lack of an answer for another program.

**Fix.** `up` asks only for the TLS handshake, which shows a node's key in every release. If a program has a node's port for both TCP and UDP and says nothing, `up` cannot rule a twin out, and exits with 2.

**Cost.** Such a program keeps `up` from starting even if it is no twin, such as a suspended node of another network that drew the same ports. An original of an earlier release is not found if it has moved to other ports since the copy was made.

**Test.** `TestANodeThatAnswersNoRequestIsATwinOnlyIfItHasTheKey` and `TestACopyDoesNotRunBesideASuspendedNode` in `localnet`.
