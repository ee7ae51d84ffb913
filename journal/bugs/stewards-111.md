# stewards-111: A gateway that had no readers did not follow a change of the whole council

Status: fixed.

**Found by.** The trial of the core, on the real programs.

**How it showed.** A gateway whose genesis had no seeds served nothing while all four stewards were replaced. Every read then gave 503, until it was given a new genesis. That broke P70.

**Cause.** A client learns of peers and successions only in its calls.

**Fix.** A gateway looks up sixteen cohorts when it starts, and again every hour.

**Cost.** Those lookups. While they fail, they are tried again after ten seconds.

**Test.** `TestHomesThatWereIdleWhileEveryStewardWasReplacedFindTheNewOnes` in `e2e/outside`, with `-long`.
