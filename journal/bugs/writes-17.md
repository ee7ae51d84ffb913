# writes-17: A peer that could not fetch the registry went on voting for a revoked writer

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A peer's heartbeats were answered, but its requests for the registry failed. Its term stayed open for as long as that lasted. One such member and two liars are enough witnesses for a revoked writer's forgery.

**Cause.** A lease waited only for the first copy of the registry, and a handover only for the copy as of its charter.

**Fix.** A peer renews its lease only while it has the registries of more stewards than can be lying, as they were at most a lease ago. So it stops voting within two leases of a change that it cannot fetch. A member that has had no lease for a while is no witness for the proposals that it takes over from writers with a grant.

**Cost.** Such a peer does not vote or confirm reads until it has caught up. After being cut off for over a lease in which the registry changed, a peer needs one more heartbeat.

**Test.** `TestAPeerThatCannotFetchTheRegistryStopsVoting` in `internal/protocol/peer/membership`, and `TestAMemberThatIsCutOffFromTheStewardsVouchesForNothingThatItTakesOver` in `internal/protocol/peer/cohort`.
