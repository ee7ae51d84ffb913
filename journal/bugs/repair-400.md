# repair-400: A member on a slow line does not catch up while its cohorts are busy

Status: open.

**Found by.** The lab's scenario `world`. Listed as `K54`, since CI excused it though it was no listed bug.

**How it showed.** In most runs of `world`, some seats still lacked copies when the run ended. No revision was lost, and no answer was wrong. Repair does end once the load stops, which CI demands of `world-at-rest`.

**Cause.** A line of 8 Mbit/s carries 0.93 MB a second, and a member of the busiest cohorts is sent from 0.9 to 1.6. It claims less capacity, but the ledger moves only one of its seats in a quarter of an hour. [The entry on uploading](../upload-once.md) has the figures.

**Fix.** None yet. The line cannot carry the load, so the seats would have to move sooner. A draft had each peer list its seats by how far behind it is, and the ledger take the first from one with over twice its share, without waiting for the cohort to rest.
It was run in `world` only on starved cores. Those runs were void, and repair ended neither with the draft nor without it, so it is not shipped.

**Cost.** None.

**Test.** `TestRepairEndsInWorldWhileTheLoadGoesOn` in `internal/lab/run` is marked.
