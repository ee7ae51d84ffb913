# transport-16: Under a limit on bandwidth, strangers' first asks could crowd out a neighbour's

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reading. With `--max-bandwidth`, a flood of unverified asks made a peer ignore a neighbour's first ask, so that it got no cookie.

**Cause.** All unverified asks were paid for by one account among the strangers'.

**Fix.** The unverified asks of known nodes are paid for apart from those of strangers.

**Cost.** None.

**Test.** `TestAFloodOfFirstAsksDoesNotKeepANeighbourFromItsCookie` in `internal/transport`.
