# verdict-6800: An evicted or full peer's own dashboard was green

Status: fixed.

**Found by.** A test in Chromium, on real processes.

**How it showed.** The page of an evicted peer said that the network was ok. That of a full one had a green bar, and seats "open for writes".

**Cause.** The headline was the network's verdict alone, and the peer did not tell its page that it was full.

**Fix.** The peer's own trouble comes first: evicted, full, without a seat or without an open term. The network's verdict follows, and the graver sets the colour.

**Cost.** A spare peer's page is grey. An eviction is known from the ledger's reports, so one that is no longer kept shows only as a peer without a seat.

**Test.** `TestNoPageIsGreenOverItsPeersTroubleOrALastingGap` in `internal/app/dashboard`.
