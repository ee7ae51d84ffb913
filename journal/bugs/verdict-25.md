# verdict-25: With the stewards down, `status` missed a cohort that was wholly dead, and most of a large network

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With the stewards down and all seven members of a cohort dead, the verdict was `degraded`. So it was with 200 neighbours dead among 40,000 peers.

**Cause.** The survey looked up one charter after another, for 30 s. It stopped at the first that nobody showed, and only a cohort's members have its charter.

**Fix.** If the charters that were found do not cover every block, `status` and `findings` take the other cohorts from the directory, which the stewards have signed and every peer holds. They use the newest that more than f peers have. Each lookup has a limit, so a dead cohort no longer uses up the dashboard's time. A verdict that still lacks cohorts says so.

**Cost.** Such a survey downloads the directory, which is about 4 MB at 40,000 peers. The dashboard, which only samples a large network, takes the directory only when it meets a cohort that nobody shows, and gives it a second and a half.

**Test.** `TestAWhollyDeadCohortIsDamageWithTheStewardsDown`, `TestTheDashboardSeesAWhollyDeadCohortWithTheStewardsDown` and `TestTwoHundredDeadAmongFortyThousandAreDamageWithTheStewardsDown` in `internal/protocol/client/survey`; `TestADeadCohortIsDamageToANewReaderWithTheStewardsDown` in `e2e`.
