# stewards-540: `nominate` refused a newcomer that had been started a moment before

Status: fixed.

**Found by.** CI.

**How it showed.** `TestOldProofsHoldAfterAStewardIsAdded` starts a steward and nominates it at once, as the guide says. In 2 of 63 runs on a busy machine, `nominate` exited with 1: "the new council needs 2 stewards, but only 1 are running".

**Cause.** `nominate` allowed five seconds for answers, but asked only once, so a refusal in the first milliseconds was final. A steward that starts refuses until it listens and has opened its folder. It then also said that its disk was full, until it had first tried that disk. `df229703` has both mistakes.

**Fix.** Within those five seconds, `nominate` asks again whoever has refused. A newcomer tries its disk before it answers.

**Cost.** If a steward that is needed is off, `nominate` takes five seconds to say so.

**Test.** `TestNominateWaitsForANewcomerThatIsStarting` in `internal/steward`. The test that showed it is unchanged.
