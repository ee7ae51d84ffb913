# stewards-113: With no seeds, a killed gateway and an idle owner could not find a new council

Status: fixed. It is what [stewards-110](stewards-110.md) and [stewards-111](stewards-111.md) had left.

**Found by.** An attack on those fixes, on the real programs.

**How it showed.** The genesis had no seeds, and all the stewards were replaced. A gateway that was then killed and started again refused every read. An idle owner's `revoke` exited with 6, though its home had routes to running peers.

**Cause.** A client saved its routes only when it was closed. And a change to a collection asked only the stewards and the seeds.

**Fix.** A gateway saves its routes when it has looked for peers. If no steward answers, `register`, `grant` and `revoke` look up one cohort, which shows them any new council.

**Cost.** A write of the file of routes, at most once in ten minutes. The commands of the stewards themselves still need a seed or the new file.

**Test.** `TestHomesThatWereIdleWhileEveryStewardWasReplacedFindTheNewOnes` in `e2e/outside`, with `-long`.
