# outside-72: Three checks demanded that one ordinary read be confirmed

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading the tests beside archive-82, where such a read did come back unconfirmed. These checks were not seen to fail.

**Cause.** A fault of the tests. A read that is not strict says `Lanternpost-Fresh: false` if three of seven members are some tens of milliseconds late, which is right.

**Fix.** The first answer must still be the right revision. The read is repeated only while it says that it is unconfirmed, and must come to say that it is fresh.

**Cost.** None.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, and the checks of the gateway in `e2e/outside/interface_test.go`. An independent review agrees, and saw both fail with a gateway that never says that a read is fresh.
