# archive-960: `move` overlooked a later term that only a far cohort knew of

Status: fixed.

**Found by.** An independent check of the argument in [archive-331](archive-331.md).

**How it showed.** Only in a test of the salvage. Two cohorts of three were cut off, the first was written off, and one of its successors also sat in the third. That peer listed its new seat, or even a proof of the later term. No cohort was doubted and no gap was reported, so `move` would have exited with 0, against P73.

**Cause.** A salvage asked only a cohort and its neighbour about later terms. It had every other peer's list, and never held that against its routes.

**Fix.** A peer that lists a seat or a proof of a later term is asked for that charter. If it shows one, the salvage begins again, once. A cohort of which a later term is proven, and was not found, is unsure. A seat alone proves nothing, so a liar cannot cast doubt with one.

**Cost.** The collection is listed twice in that case, which includes a term that ends during the listing while the old stewards still run.

**Test.** `TestASalvageFollowsALaterTermThatOnlyAFarCohortKnows` in `survey`.
