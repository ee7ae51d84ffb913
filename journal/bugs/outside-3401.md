# outside-3401: The judge of verdicts took refusals in two outages for one

Status: fixed. The test was at fault.

**Found by.** `TestAnErrorNamesItsTrueCause`, once, on a starved machine.

**How it showed.** The metrics said `ok`, against the rule "not ok while writes are refused".

**Cause.** The rule infers that writes were refused all along from one refusal before the look and one after. But the nodes had all come back, writes to two other blocks of the same cohort were saved, and the test then stopped every node. The block had no write in the second between.

**Fix.** Two calls say nothing of a look if every node came back after the first began, and a new fault came before the second ended. Any other pair is judged as before.

**Test.** `TestRefusalsInTwoOutagesSayNothingOfTheLullBetween` in `e2e/outside`.
