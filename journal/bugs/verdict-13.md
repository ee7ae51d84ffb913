# verdict-13: `leave` said that a home could be deleted though it held the only key to a collection

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A volunteer used one home for a peer and a collection, and `leave` said that the home could be deleted.

**Cause.** The message named the whole home.

**Fix.** It names only `store`, and says when to keep `identity.key`.

**Cost.** None.

**Test.** `TestLeaveDoesNotOfferTheKeyOfACollectionForDeletion` in `e2e/outside`.
