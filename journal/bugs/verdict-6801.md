# verdict-6801: The dashboard said ok while readers were refused for good

Status: fixed.

**Found by.** A test in Chromium, on real processes.

**How it showed.** After a write-off and `acknowledge`, folders in those cohorts answered "try again later", and no page named a cure.

**Cause.** An acknowledged gap was left out of the survey, though charters keep it. The 503 page had one piece of advice for every caveat.

**Fix.** The survey notes such a gap. The dashboard is amber over it, and `status` has a line for it. They, the block page and each 503 with a gap say what ends it.

The verdict stays `ok`. We did not make it `degraded`: the gap never leaves its charter, so an alert on the verdict would never clear.

**Cost.** The dashboard stays amber even when every owner has saved everything again, since a survey cannot know that.

**Test.** `TestAnAcknowledgedWriteOffIsStillToldWithItsCure` in `survey`, `TestNoPageIsGreenOverItsPeersTroubleOrALastingGap` in `dashboard`, and `TestARefusalSaysWhyAndWhatEndsIt` in `gateway`.
