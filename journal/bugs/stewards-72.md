# stewards-72: An error blamed the stewards when members were evicted and another peer was dead

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, three peers of eight were evicted and kept running, and another was dead. The error said that the stewards were not working, and heard only four peers.

**Cause.** [stewards-63](stewards-63.md) counts every peer that is not evicted as one that the stewards could hear, also a dead one. The stewards' figures are the same whether they fail to hear a member or an evicted member answers beside a dead peer.

**Fix.** The stewards are blamed only if more members answer than the live and the evicted peers can account for. At most t-1 evictions are counted, since a cohort with t liars is beyond every promise. So [stewards-54](stewards-54.md) holds however many peers were evicted long ago. Where the figures cannot tell, the error says that the cohort is not working, gives the figures, and names both possible reasons.

**Cost.** In a network that has had evictions, stewards who hear between one and t-1 peers in all may be named only as one of two reasons, and the cause is then given as `cohort`.

**Test.** `TestEvictionsAreNotBlamedOnTheStewardsWhenAnotherPeerIsDead` and `TestDiagnosisNamesTheCause` in `internal/protocol/client/survey`.
