# Programs of different versions

**What ships.** Every frame and datagram begins with the version of its messages. A node answers a stream of another version with one byte, and both ends log the mismatch. A test pins the encoding of every message, so that none can change unnoticed. Messages should change by new codes and [levels](levels.md), so that the version stays. Version 7 [was an exception](levels.md#level-7-came-with-a-restart-of-all-nodes).

## The problem

Messages had changed many times under version 1, and the ledger's rules at least once. A program that met one of another day got replies that did not decode, or none.
Even a true change of version would have looked like a dead network: only the node that was called logged it, and only once in its life.

## Options

| where to find out | verdict |
|---|---|
| in the genesis, as for [the ledger's rules](ledger.md#a-version-for-the-rules) | The refusal would be instant. But the genesis is the network's id, so no network could ever move to a new version. |
| in the names of libp2p's protocols | That leaves out datagrams and direct connections, and says neither version. |
| a reply to a datagram of another version | It could not be sealed, so anyone could forge it. |
| **one byte in reply to a stream's first frame** | Chosen. A datagram of another version is ignored, so its sender turns to a stream after half a second anyway. |

Both ends log the two versions, once a minute at most. The call still fails as if the node were silent, since one liar must not be able to end it.
When the version was 2, we built a program that claimed 3, and ran `get`, `put`, `status` and `stewards` against a network: each warned, and was refused when its time was up. A node of version 1 only hangs up.

Our first attempt wrote the byte and closed the stream, and it never arrived: closing resets, which discards what is unread. The caller now hangs up first.

## Keeping the number true

A test in `wire` fills every field of every message and transaction by reflection, and compares the encodings, codes, classes and limits with that version's file in `testdata`.
Samples written by hand would miss a new field, which is the commonest change. A field's value comes from its name, so swapping two shows up; so does renaming one, which is a false alarm.
It does not see a change of meaning, nor the layout of a datagram's packets.
