# transport-51: A mixture of requests took a peer up to two fifths over its limit on bandwidth

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Over two minutes, a flood of heads and of long replies of every priority drew 1.18 times a limit of 1 MB a second, and 1.29 times one of 100 kB. Whole blocks on a stream drew 1.13 times the first, and 1.41 times a limit of 800 kB.

**Cause.** The guarantees add up to three quarters of the rate, and strangers' short replies could have half beside them. Debt beyond a bound is forgiven, so the excess was never paid. That bound was also less than a second's debt and one whole block.

**Fix.** While the debt is near that bound, a stranger's short reply counts twice. The bound has room for a second's debt and a block.

**Cost.** Strangers get half as many short replies from a peer that is so far behind its declared limit. Every flood that we tried now stays within 1.02 times a limit of 1 MB a second. At 100 kB the worst is 1.15, of which about 0.1 is the debt that is still owed at the end.

**Test.** `TestNoMixtureOfRequestsGetsRoundTheLimit` in `internal/transport`.
