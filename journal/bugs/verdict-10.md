# verdict-10: `status` and `findings` stopped working once 131,072 peers had ever joined

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With 140,000 peers that had gone, no peer was asked.

**Cause.** Stewards listed every peer that they remembered, and the survey dropped a list of over 512 pages.

**Fix.** The survey asks stewards to leave out the peers that have gone and have no seat. It also drops those as each page comes, and takes up to a million.

**Cost.** `ListPeers` has a new field, in version 4 of the protocol.

**Test.** `TestStatusWorksOnceManyPeersHaveComeAndGone` in `internal/protocol/client/survey`, and `TestAPeerThatHasLeftIsNotListedAsLive` in `internal/steward`.
