# Signatures: checked by the library alone

**What ships.** Every signature is Ed25519, checked by `curve25519-voi` under the rules of ZIP 215. A verifier checks the signatures of one proof as a batch,
and keeps the decoded keys of signers whom it has seen. That is all of [`proof/signature.go`](../proof/signature.go), some 70 lines.
We once had curve arithmetic of our own, which was five times faster for a known cohort, and we deleted it. Its last commit is `b211f1e`.

## The problem

A write is 47 checks: the writer's signature and five votes at each of seven members, and the votes again at the client. In the first profile of a write they were 38% of a peer.
At that time we judged the system by its operations for each second of processor time, against etcd, which checks nothing.

That was the wrong yardstick. At the planned peak a peer votes about once a second, so all its checks take a few ten-thousandths of one core (calculated), and users wait for round trips and uplinks.
Meanwhile the package `proof` is what archivists must be able to trust for decades, and it depended on 700 lines of cryptography, part of it assembly, that nobody else had reviewed.

## Options

Microseconds to verify one new proof of a cohort that the verifier knows, which is six signatures. Measured with `go test ./proof -bench Verify -cpu 1`, three alternating runs on a busy AMD EPYC with AVX-512.

| | µs | lines of our own | a proof of an unknown cohort, µs |
|---|---|---|---|
| A table of multiples for each busy key, and five votes at once with AVX-512 | 21, 25, 20 | 712 | 213, 214, 213 |
| **The library's batch, with decoded keys kept** | 103, 111, 94 | 70 | 210, 232, 202 |
| The library's batch alone | 124, 116, 121 | about 15 | 201, 211, 204 |

Earlier, without AVX-512, the tables took 53 to 57 µs for five signatures against the library's 116 to 139. They had taken a whole write of 4 KB from 4.68 to 3.45 ms (one run each), and the assembly took checking from 19% of the profile to 14%.

## Why we chose

The last column is the usual case for a reader among 40,000 peers, and there the tables gained nothing. For a member they saved 80 µs a write, beside two round trips and two syncs.
Keeping decoded keys is a feature of the library, and is worth about 15%, so that stayed.

## The edge cases

Libraries disagree about keys and nonces of small order, about encodings that are not canonical, and about whether a batch must agree with single checks.
A hostile writer could use such a disagreement to make a proof that some peers store and others refuse. ZIP 215 settles every case.

[`prooftest.EdgeCases`](../proof/prooftest/edge.go) makes 210 odd signers: the 196 that ZIP 215 lists, and the kinds from "Taming the many EdDSAs". Published vectors sign fixed messages, and our paths only ever check digests of their own,
so these signers sign whatever they are given. Tests put each in every role: writer, owner of a grant, voter, steward of a charter, a stamp or a succession, sender of a transaction, inviter, bearer, and validator in the stewards' consensus.
With the rules switched to FIPS 186-5, 2,394 of the checks in `proof` fail.

ZIP 215 lets anybody sign for a key of small order. Whoever names such a key gives away only what was its own. As an identity on the datagram transport it is refused, since its shared secret would be public.

Proofs must outlive programs, so [`proof/testdata/753a175`](../proof/testdata/753a175) holds nine proofs and a folder's receipt from a running network of that commit. No flag can make them again.

## What failed, and our wrong guesses

- We thought that signatures were the cost to beat. They were the largest line in a profile of seven saturated peers on loopback, which is a machine that no user has.
- In a storm the tables cost nearly twice what their benchmark said, because with many processes no table stayed in the processor's cache.
- Spreading a lone signature over four vector lanes gained nothing (`68fa613`, removed in `54a3050`). Inverting with `math/big` was faster in a loop and slower in a peer (undone in `ac0ffb1`).
- Batching votes under a Merkle root would take a third off that benchmark, but a real peer has one vote at a time to batch. It was not built.
