# stewards-61: One lying steward could hold up handovers, and so open gaps

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** On real processes with the quick timers, one steward of four gave true charters with false addresses, and peers were restarted in good order, one at a time. In most of ten restarts a cohort stayed in its handover for 12 s or more. Terms opened incomplete and then healed, 80 calls were refused, and 27 looks at the verdict said `damaged`. Nothing was lost. With the fix one call was refused, and there was no gap.

**Cause.** A member fetched its seat from any one steward, and checked only the charters. It kept to that steward's addresses until the handover gave up, after two and a half leases. A list of earlier terms that stopped short cost it a lease too. Each member asks the liar first one time in four, and three such members keep a term closed.

**Fix.** A member takes a seat only when more stewards have given the same one than can be lying. It takes up a seat only on the heartbeats of as many, so this needs no more of them to be running. If honest ones differ by a block, it asks again. Asking for the whole seat to be the same caused [stewards-70](stewards-70.md).

**Cost.** With four stewards, a handover begins one round trip to a steward later, and stewards answer twice as many requests for seats. With more stewards it takes one more for each that may be lying. A steward that is silent costs a member 0.4 s one time in two, where it was one in four.

**Test.** `TestOneStewardCannotMisleadAHandover` in `internal/protocol/peer/membership`.
