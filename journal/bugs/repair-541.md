# repair-541: A peer that had moved was blamed for an omission while the stewards were stuck

Status: fixed.

**Found by.** Repeated runs of `TestUpResumesAReleasedNetworkAndRaisesIt` on a starved machine.

**How it showed.** Every node had restarted at a new port, and a slow disk kept the stewards from issuing charters for a minute. One peer reported another: "failed 3 audits: no reply ... connection refused", with the old port. That happened once in about 140 runs. Five runs with paused stewards did not repeat it.

**Cause.** Silence counts as an omission if the member answers when the auditor asks under its own name. An audit dials the address in the route, which is out of date until a new term begins. The auditor's own question can reach the member all the same, over a connection that is open already or by a route that it has just learnt. The logs do not show which it was.

**Fix.** An auditor whose term is not open reports no omission for silence. It still accuses the member to the stewards, who audit it themselves.

**Cost.** A member that withholds by silence is reported only by auditors whose term is open. One that denies a revision or sends false bytes is reported as before.

**Test.** `TestAnAuditorWithoutAnOpenTermDoesNotBlameAMemberThatItCannotDial` in `internal/protocol/peer/repair`.
