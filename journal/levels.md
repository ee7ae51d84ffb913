# Levels: new rules under one genesis

**What ships.** The ledger's state has a level, which begins at the genesis's `rules`. A motion raises it by one from a named epoch. Heartbeats say what a peer supports, and leases say what is in force.
[The guide](../docs/upgrading.md) has the steps, and the rules for changing a message, a store or the ledger.

## The problem

The version of the rules was inside the genesis's hash, so new rules meant a new network and a `move`. From `b1b6fac` to `7df0df12` that doubled the disk, renumbered every revision, and stranded the collections of absent owners.
It was so dear that three fixes of the stewards changed the rules without raising the number.

## Options

None of these was a matter of speed, so none was timed.

| what raises the level | verdict |
|---|---|
| the stewards' daemons, once all nodes support it | One volunteer on holiday holds it up for ever, and nobody can try a release and go back. |
| a date that is built into the release | Networks upgrade at their own pace, and the ledger distrusts clocks. |
| **a motion** | Chosen. It is the one step that cannot be undone, and motions are how people decide such things here. |

| who checks that quorums remain | verdict |
|---|---|
| the ledger, from a level in each enrolment | It would be checked at the very block. But it needs new transactions and state at level 4, whose snapshots must not change, and a transaction for each upgrade. |
| **the command, from what the stewards hear** | Chosen, as `nominate` does it. `status` and `up` use the same function. A vote to put a raise off is always let through. |
| **and, from level 7, the daemons at the named epoch** | Added, since two of four stewards that were turned back after the last vote stopped at that epoch, and the ledger with them. Each daemon now votes for the raise "at once" while it supports the level and finds no cohort short, and only that motion raises it. That takes no new transaction or state. The votes lapse once in a lease. |

| how messages change | verdict |
|---|---|
| a higher `wire.Version`, with both spoken | A datagram has four bits for it, and every message would exist twice. |
| optional fields at the end | The codec is canonical, and refuses trailing bytes. Signatures and hashes depend on that. |
| a new code, and the old one if the other end refuses it | A server takes an unknown code for junk, and charges the sender. It would cost a round trip too. |
| **a new code, sent once the level is in force** | Chosen. It needs nothing of the transport. |

## Level 7 came with a restart of all nodes

The features of level 7 were written as part of level 5, beside the release that made level 6. They changed the layout of 14 messages in place, removed 4, and changed the parity of datagrams.

| option | verdict |
|---|---|
| leave the version at 6 | Tried. Honest peers of the two releases reported each other for omissions, 24 times in 40 s. |
| 14 successor messages, as above | It would also need two ways to read and two kinds of parity, and orders, grants and labels would each wait for the level. Not tried. |
| **version 7, store format 4, and one restart** | Chosen. The two releases take each other for switched off, which the network bears already. It breaks P90 for this one step, and cannot be turned back. |

Every rule that had been put under level 5 moved to level 7, since the recordings of levels 5 and 6 must replay. That includes the daemons' confirmation of a raise, so it first guards the raise to 8.
The wait of a peer that keeps filling up (level 6) stays at level 7. A peer that is smaller than one seat now gets none, but a share is a part of all blocks, so any peer can still fill.

## What is easy to get wrong

- **The ledger must not ask whether its program supports the level that is voted on.** A steward on the older release has to count those votes as the others do, or its hash differs before the raise. It stops only at the first block that it cannot apply.
- **The level rises as a block begins, and not as one ends.** Checkpoints are made between blocks, so an old steward could otherwise write a snapshot of a level whose sections it does not know.
- **A snapshot is written in the oldest format that holds it.** Stewards vouch for each other's checkpoints by their hashes, so two releases must write the same bytes.
- **A peer that is too old is not heard.** Otherwise a service manager that keeps restarting it would keep it seated.

## How it is tested

- **Recorded blocks.** We tapped the ledger of `7df0df12` while its own tests ran, and kept 108 of the stories: 11,147 blocks in 1.1 MB. After every block the snapshot must hash as it did there. The replay takes 2 s.
  It never merges cohorts, pushes findings out or forgets a peer: those stories were from 0.25 to 7 MB each. One pinned hash of a random history was not enough, since it changes with the test's helpers.
- **The recording of level 6** has 186 stories from `7748687b`'s tests: 37,960 blocks in 4 MB. In a checkout of that release, `network.block` and `network.try` noted each block's time and transactions, up to 1,000 blocks or 150 kB a story. That release's ledger then replayed them, for the hashes.
  The genesis must name its level. Our first recording named none, which means the newest, and so differed from the first block on.
- **The recording of level 7** was made in the same way from `73da3cd6`: 194 stories and 39,503 blocks in 3.9 MB, with deaths, stand-ins and a restore from a snapshot in the middle of each. The rules of `1c9103ec`, which changed level 7 in place, fail 193 of the stories.
  The network that is kept of that release has ten peers, two of which were dead for 75 s.
- **Late volunteers.** The simulator keeps a third of the peers off for 26 hours at the public timing. On real programs, half of the peers of a released network come late, and with `-previous` they run `7748687b` meanwhile.
- **A released network.** Four stewards and eight peers that `7df0df12` filled, and most of which it then lost to `kill -9`, in 0.9 MB. Its tests also pass with the program's clock set two hours, one year and ten years ahead.
- **A next release.** The go command's `-overlay` adds four files to the product, so that no hook for the test ships. A run makes about 6,500 calls in two minutes.
  We planted a fault in each of its three changes, by not waiting for the level. The message stalled handovers for 30 s, and lost calls. The store kept the peer that was turned back from starting. The rule was seen in force too early.

## What failed, and wrong guesses

- The test of late volunteers found one blamed for an omission, in one run of two. It came back at a new address and connected to its auditor, whose audits still dialled the old one, so it seemed to answer only those whom it knew. An auditor now audits such a member again after two leases, before it reports it.
- Two copies of the fixture ran at once, one of them on the ports that it was founded on. The other's peers remembered those ports, learned of a newer epoch there, and its stewards rightly stopped voting. Every copy now moves all its ports.
- The first fixture pinned the verdicts of writers' own proofs, and would have failed an hour later: a proof with no stamp becomes unanchored when its term ends. Only setting the clock ahead showed that. It now pins stamped ones.
- We guessed that an orderly restart loses no call. One read in 6,452 was refused: it met a deleted block during a handover, and an unconfirmed tombstone was refused at once, where a block that never existed is waited for. Such a read now waits up to two seconds.
- The first rule of the next release doubled quotas. The older client then took its own registration for a conflict. A rule that clients can see is a change of their messages too.
- The next release first replaced only `AskClosed`, and the planted fault did no harm: a handover falls back to `Close`. It now replaces both.
