package quorum

// This file has the rules that span several files of the package. docs/design.md has the invariants that they serve.
//
// # Whether a conditional write has taken effect
//
// Members see a change before it is proven, so any writer can sign one with the same id and content. A write therefore
// takes such a change for its own only if it has proposed it, and no other has been proven since the revision that it
// expected. If the change is above the write's last attempt, the term must also be the same, the write must be under
// five minutes old, and no member may have another change pending above that attempt. Otherwise the outcome is unknown.
//
// It is also unknown if the write, after sending, finds another's item as high as its first attempt. The exception is
// an item with the same condition, if t members of that attempt's term say within five minutes that they lack the
// write, and have pruned nothing that it may have been. Later than that, they may have let it expire.
//
// # Named revisions
//
// If fewer than t members say that they have a named revision, those who lack it are asked for the block's order to
// prune. A client also notes among its floors how far a block is pruned, by the orders that it has given, read or
// listed, and reads nothing below that.
//
// A revision at or below the floor is called absent only if the cohort can show the floor or something newer. Even then
// the read is refused if that revision is the floor, or another names it as its parent, unless an order has pruned it.
//
// # How long a read waits
//
//   - It looks at every head that has arrived before it decides.
//   - It waits for a member that it needs by that member's own round trip, so distance alone leaves no read
//     unconfirmed. Once more than f have answered, that is at most five seconds, or eight times as long as they took,
//     unless the read would be refused without that member.
//   - A member that claims a revision against t who say "absent" has as long to prove it.
//   - With nothing to return, it tries again only while a term is about to open, bytes are on their way, or nobody has
//     answered. It is refused at once if its cohort is looking for lost terms.
//
// # Old routes
//
// Liars can show an outdated charter, so a read goes on looking for a newer one while no more than f members stand by
// its own. That an undated proof is read as anchored rests on having the present cohort, just as freshness does.
//
// A write goes by a new route only once more than f of its members or stewards have shown it, so that one has given
// true addresses. It searches again when too few members have taken part twice, and when an upload drags while some
// member has not answered.
