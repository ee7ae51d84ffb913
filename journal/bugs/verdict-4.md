# verdict-4: One slow peer hid damage and findings from the dashboard, and 64 made a healthy network `damaged`

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A peer without a seat that sent its reply slowly used up the dashboard's eight seconds. With 64 such peers the rest were never asked, and counted as silent.

**Cause.** A reply whose bytes moved had no limit, each step of a survey waited for everyone, and whoever was not heard counted as silent.

**Fix.** Every question has a hard limit, and gives up its place long before. A peer is asked for its findings as soon as it has given its status, and no step waits for a peer without a seat. Only a member that was asked and timed out is silent.

**Cost.** A slow peer can still make `status` take about 40 s longer.

**Test.** `TestOneSlowPeerCannotKeepTheDashboardFromSayingDamaged`, `TestOneSlowPeerCannotHideEveryFindingFromTheDashboard`, `TestSlowPeersCannotMakeAHealthyNetworkDamaged` and `TestASlowPeerWithoutASeatChangesNoVerdict` in `internal/protocol/client/survey`.
