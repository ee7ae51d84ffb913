# outside-44: An owner over its quota can be refused its deletes for a while

Status: open. No fix has been tried yet.

**How it showed.** In one run of the mixed load with mass losses, 87 calls had an outcome that the test does not allow. The first was a delete that was refused for the quota, with the advice to try again in 44 s.

**Cause.** Not traced. That refusal is the limit on tries of [store-7](store-7.md), which the losses may have used up.

**Fix.** None yet.

**Cost.** None.

**Test.** `TestTheMixedLoadIsToldOfEveryGap` in `e2e/outside`, with `-long`. It is marked as expected to fail, though it has mostly passed.

**Meanwhile.** If a delete is refused for the quota, try it again after the time that the error gives.
