# stewards-110: A home that was idle while the whole council was replaced could not find the new one

Status: fixed.

**Found by.** The trial of the operator's tools, on the real programs.

**How it showed.** The four stewards were replaced one at a time, and an owner ran no command meanwhile. Its `revoke` then exited with 6 every time and blamed the stewards, though the genesis had seeds that were running. `register` and `stewards` failed too. A first `status` said that the stewards were out of reach. Any `get` cured all that. It broke P70, P77 and P81.

**Cause.** Those commands learned of successions only from the stewards that they knew. A survey did learn of them from the peers, but only after it had given up on the stewards.

**Fix.** If fewer than a quorum of the known stewards answer, those commands also ask the seeds. A survey that learns of a succession while it looks for the peers asks the new stewards.

**Cost.** With the stewards down and a seed silent, each such look takes up to two seconds longer. For a genesis with no running seed, see [stewards-113](stewards-113.md).

**Test.** `TestHomesThatWereIdleWhileEveryStewardWasReplacedFindTheNewOnes` in `e2e/outside`, with `-long`.
