// Package proof defines what Lanternpost signs, and checks it offline.
//
// A [Proof] shows that a revision of a block was committed. It is a chain of
// four links, each checked against the one after it:
//
//	proposal  what was written, signed by the collection's owner or a grantee
//	votes     exactly t signatures on the proposal, by members of the charter
//	charter   the cohort that was seated for the block in the proposal's term
//	anchor    a Merkle path from the charter to an epoch that the stewards signed
//
// The stewards are named in the [Genesis], which is all that a [Verifier]
// needs. Who holds the block today plays no part, so a proof outlives every
// one of its signers.
//
// Signatures say who, but not when: members who have long retired could sign
// under their old charter. So holders attach a [Stamp], a path from the votes
// to an epoch, and that epoch's [Horizon] says whether the term had been closed.
// A valid proof is [Anchored] if it had not, [Unanchored] if it had, and
// [Undated] until it has a stamp. No clock bears on that.
//
// Charters from before there were horizons expire instead. Their proofs are
// anchored while the charter lasts, and for ever with a stamp from that time.
//
// # Format
//
// A proof file is the four bytes "LPP" 0x01, then the fields of [Proof] in the
// order of its Code method. Integers are shortest-form unsigned varints,
// strings and lists start with their length, and an optional field starts with
// a byte 0 or 1. Nothing else decodes, and no file exceeds [MaxProofBytes].
//
// Content is named by its BLAKE3 hash. Everything else is hashed by [Digest]:
// SHA-256 over a label, a zero byte and the encoding. Signatures are Ed25519
// over such a digest, checked by the rules of ZIP 215.
//
// The package does no I/O and reads no clock.
package proof
