# reads-5800: A proxy could hide a fork that every honest member reported

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

Status: fixed. No release had it.

**Found by.** Reading the code.

**How it showed.** In a test, three members had voted twice and said nothing of it, and the other four all said that the revision was forked. A proxy showed the heads of the three and of two others. The read was fresh, and had no caveat.

**Cause.** A tally calls a revision forked if the other side is proven, or more than f members claim so. A direct read asks any member that makes the claim for that proof. A proxied read asks nobody, and the proxy can keep the claims down to f.

**Fix.** A proxied read does not count a head that claims a fork. So a proxy needs t members who claim none, and can hide only what a lossy line could.

| option | why not |
|---|---|
| Refuse a reply that has such a head | One lying member could send the whole crowd to the cohort. |
| Have the reader ask that member | A liar could then cost every reader a round trip. |

**Test.** `TestAProxyCannotHideAForkThatEveryHonestMemberReports` in `internal/protocol/client/quorum`.
