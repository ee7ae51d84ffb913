# verdict-3: With 200 peers dead `status` said `degraded`, and a large network was never surveyed to the end

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Whole cohorts were dead, and the only reason given was that the survey had run out of time. With 14,336 healthy peers it gave up after 10 s.

**Cause.** A silent peer held one of 64 places for 3 s, short answers were no progress to the call's watchdog, and a survey that was cut short dropped all that it had seen.

**Fix.** A question gives up its place after 750 ms. A survey bounds each of its own steps, and renews the watchdog as it goes. Each member is heard, silent or unknown by itself, so damage that was seen stays damage. A long survey prints its progress.

**Cost.** Up to 256 questions are out at once while peers are silent.

**Test.** `TestStatusSaysDamagedWhenTwoHundredPeersHaveDied` and `TestStatusHearsEveryPeerOfALargeNetwork` in `client`; `TestTheVerdictIsTrueOfFortyThousandPeers` and `TestAGlanceHasTimeToFindAllItsPeersSilent` in `internal/protocol/client/survey`.
