# archive-7500: `--repair-from` did not mend from a copy whose bytes had shifted

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** The copy had got a line at its start, and still had the lost chunk. Nothing was uploaded.

**Cause.** Since [archive-6709](archive-6709.md), a copy was cut only at the stored offsets.

**Fix.** While chunks are still wanted, the whole copy is also cut by its content.

**Cost.** The copy of a damaged file may be read twice.

**Test.** `TestRepairMendsFromACopyWhoseBytesHaveShifted` in `archive`.
