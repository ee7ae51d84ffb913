# The proof format

**What ships.** A proof is a writer's proposal, exactly t Ed25519 votes named by a bitmap, the charter, and the charter's path to a signed epoch, in one canonical encoding of our own. With a stamp it has 12 signatures, whoever sends it.
[The design](../docs/design.md#formats) gives the layout, which will not change.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Whoever sends a proof chooses what it costs to check. If a proof carries its own list of signers, a list of 50,000
is seconds of work, and a cap of a few hundred is still tens of milliseconds. Proofs are also kept for ever and sent
with every first read of a 4 KB block, so their size matters and their format cannot change.

## Options

**Signatures.** These figures are from the survey made before we began (one core, five signatures); we did not repeat them.

| | check | bytes | names the signers |
|---|---|---|---|
| Ed25519, batched, keys cached | 99 µs | 320 | yes |
| Ed25519, standard library | 283 µs | 320 | yes |
| one BLS aggregate | 1,311 µs | 48 to 96 | by a bitmap |

BLS would save about 700 bytes of 2,000 and cost thirteen times the CPU. We took Ed25519.

**Who says how many signed.** Not the proof. The threshold and the cohort's size are in the genesis, the members are listed in a charter that the
stewards signed, and votes are a bitmap with *exactly* t signatures. A repeated signer cannot be written down at all, and a sixth vote
makes a proof invalid. So there is no cap to choose: a stamped proof has 12 signatures.

**Encoding.** We meant to use protobuf for messages and a fixed encoding for signed bytes. But most messages are a proof and a
few fields, so that meant two definitions of each type and a conversion, and protobuf allocates for a repeated field before we can count it. We wrote one codec of under 200
lines, in which a type lists its fields once for both directions. We did not benchmark protobuf; this was a choice about code. The price is that a message cannot gain an optional field: it needs a new code.

**Hashes.** BLAKE3 for content, where it is about four times as fast as SHA-256 on 1 MB. SHA-256 for structure, which is many inputs of under a kilobyte, where BLAKE3's width cannot help.

## What it came to

`go test ./proof -bench Verify`, one run on a busy machine:

| a stamped proof, 5 of 7 | |
|---|---|
| nothing known: 12 signatures, and their keys to expand | 393 µs |
| cohort and epochs known: 6 signatures | 155 µs |
| seen before | 6.6 µs |
| claims 50,000 signers | 2.1 µs, and 1 KB allocated |

The vectors are 1,434 bytes without a stamp and 1,802 with one; each level of a Merkle path adds 32.

The verifier remembers three things apart (the writer's signature, the votes, each epoch), and only when they pass. Had it remembered failures, or whole proofs,
junk could push out honest work, and a new stamp would cost five votes again.

## Near misses

- A steward folds peers' stamp roots into one tree. Had that tree hung directly from the epoch's root, a peer could have sent the hash of a charter of its own
  making as its "root", and got a path from that charter to a signed epoch. A batch therefore enters an epoch under its own label (`BatchLeaf`).
- A proposal's hash leaves out its signature. A writer can make many valid signatures on one message, and each would have looked like a fork by honest voters.
- A stamp covers the votes, not only the proposal. Otherwise a writer could have a proposal stamped today and collect votes from retired members next year.
