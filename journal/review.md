# What reviews found

**What ships.** Code is reviewed independently of its writing, from the side of a stranger, a seated peer, a writer, one steward and a failing disk. A finding is shown by a failing test before it is fixed.
A fault test that fails is changed only if it is itself wrong, and another reader then checks that its replacement is as strict.

This entry covers the reviews up to `753a175`. They read nearly all of the product, but not the lab or the dashboard's templates. The record of each, change by change, is this file as of that commit.

## A later reading: seating, the keeper and the doors

This read the ledger's stand-ins, churn and spreading; the marker of `restore`; the parts of open uploads; `watch`, `keep` and BagIt; and both public gateways, with buckets as folders. Each fault was shown by a failing test, and is fixed.

| fault | why it was missed | test |
|---|---|---|
| A former stand-in that was chosen again, with a tenure long over, had that renewed while it still waited for its turn. That wrote it into the cohort without a charter. The silent member kept its seats in the indexes, and a restored ledger differed from a running one. | It takes a peer that stays on, and months between two sleeps. The same slip had just been mended for merges: a review's seats may hold a replacement that has not happened. | `TestTheTenureOfAStandInThatWaitsForItsTurnIsNotRenewed` |
| A file that is denied by its hash was served from an older revision, to a caller with the cookie of rclone's listing. | That path looks the file up a second time. | `TestWithTheDefaults` |
| In a bucket's folder, an object could claim another's key, and so pass the prefix of its writer's grant. | The key was taken from the block, and not compared with its name. | `TestNoObjectStandsInForAnotherKeyOfItsBucket` |

The tests that these changes replaced are as strict as before, with one exception. The year's planted bug no longer takes out only the rule for a cohort in danger. A test of the ledger still checks that rule, at levels 6 and 7.

Seen by reading, and not shown by a test:

- A keeper obeyed an erasure before it fetched what was new. If the only revision that was left repeated the erased bytes, and the network had lost them, so had the keeper. That has since been [shown, and fixed](keepers.md#erasures).
- An S3 listing also takes each key from its block.

No history of an older release was replayed beyond those that the tests keep, and no keeper or watcher was run under faults.

## The problem

Tests and the simulator try what their authors thought of. An attacker tries the rest.

## What they found, by kind

Nearly all of these were first shown by a test that failed, or on a running network. All are fixed.

### Wrong answers and lost data

| who | what they could do | the fix |
|---|---|---|
| t members of any past term | They could say for ever that their term was open, and so pass off a stale read as fresh. | An expired charter is used only after a search as far as the stewards has found no other. |
| t members | They could make a former holder drop its copy, by saying that it was pruned. | The holder asks for the owner's order, and verifies it. |
| a disk | If the end of the log could not be read at a start, synced records passed for a torn write. They were cut off, and the store kept its id. | What cannot be read counts as lost, and is left on the disk. |
| a backup | It could vouch for a term whose end it had forgotten. | See [backups](backups.md). |
| a race | A store that lost a proof just after the check of its term still confirmed a read. | The term is checked again after the read. |
| an `add` that was cut short | It could leave a chunk's proof with one member. The next `add` skipped that chunk, and reported the folder saved. | It skips a chunk only if more than f members say that they hold the bytes. |
| one steward | It could make `revoke` report success without revoking, by showing the entry from before the grant. | The client takes the newest entry from f + 1 stewards. |
| a revoked writer and one liar | They could have any conditional write commit the revoked writer's bytes. | See [revocation](revocation.md). |
| one liar | It could keep the proposal of a write that was reported as not allowed, for a later conditional write to finish. | See [below](#a-refusal-must-be-true). |

### One liar or writer holding up the rest

| who | what they could do | the fix |
|---|---|---|
| one liar | It could crash a reader, and so a gateway, by sending a detour one round late. | The reader allows for that. |
| one liar | It could keep a handover from ever ending, by listing proposals without end. | A source's time has an end, and proposals of unregistered collections fail it. |
| one liar | It could hide the stewards or its fellow members from a client, by giving false addresses for them. | Hints about stewards are ignored, and a route replaces a known one only if its charter is newer. |
| one liar | It could make every read of an absent block take 5 s, by claiming a revision and never sending it. | After the first time, it is waited for no longer than a head is. |
| one liar | It could recruit its fellow members as caches for a false revision, which hid their own copies. | A member is no cache for its own cohort. |
| one liar | It could hold up every round of repair for a minute, by sending each part of a block just in time. | A source that is slow over the whole block becomes a last resort. |
| any writer | Each conflict left a reservation behind. After 16,384 in a term, a cohort refused conditional writes on new blocks of every collection. | When the table overflows, each collection's highest reservation stands for all its blocks. |
| a writer | It could take the last sequence number, which locked the block for the rest of the term. | Members vote only up to a ceiling that keeps rising. |

### Strangers using up what others need

Most reviews found one of these. A stranger could use up the signature checks for new writers (5,698 of 5,698 were refused, in simulation), hold all of a peer's connections or memory, take a capped peer's whole bandwidth, take every place on a relay, or make a peer turn away most writes.
We mended them one at a time, and more kept appearing. They now have common answers, which are in [the design](../docs/design.md), [floods](strangers.md) and [volunteers](volunteers.md).

### The command line, folders and the gateway

| who | what happened | the fix |
|---|---|---|
| an archivist | `add ~ backup` published the collection's secret key, for good. | `add` refuses a path that has its own home's key in it. It does not know of other homes. |
| a script with an unset variable | `add "" NAME` published the working folder, and `verify RECEIPT ""` said "anchored" having checked no file. | Both are bad input. |
| an archivist | One lost chunk ended a restore, so the files after it could not be had. | It goes on, names what is missing, and fails at the end. |
| any writer | A valid receipt of under 200 KB, whose one file names a byte 2^50 times, made `verify` run for ever. | The check visits lists of chunks, and passes over those that it has just seen. |
| any writer | `restore` wrote any amount, for a folder that `ls` called 10 bytes. | It stops at the manifest's counts. |
| anyone who can write in the tree | Swapping a folder for a link during an `add` published a file from outside. | `add` reads through an `os.Root`. |
| any writer | A file's name could send escape codes to a terminal, and a bad name in the catalogue made `ls` fail. | Warnings and errors are cleaned, and bad names are ignored. |
| a stranger | A connection that never read, or never sent its body, held one of a gateway's places for ever. | Each block must move within a deadline. |

## A refusal must be true

Once a signed proposal has left the writer, no reply can show that it is dead. So "not allowed" cannot be the answer to a write that was sent.

| option | why, or why not |
|---|---|
| Call every such refusal an unknown outcome. | It is true, and takes one line. But a mistyped collection or a full quota would always end as "unknown". |
| Ask for a permit, with nothing signed, before every write. | That costs each write a round trip. |
| **Ask for a permit only for a writer that has not had one.** | The command line already asked whether the term was open, so this costs it nothing. A long-lived client's first write after a revocation, or over its quota, has an unknown outcome. |

## What they missed

- One review read the handover, and passed it. [Listing its rules](mutations.md#two-holes-that-listing-the-rules-showed) then showed that a member which lost its disk half way still counted (fixed in `d35e73e`).
- They accepted that a flood could get an honest peer *suspended*, since that was not an eviction. Suspension has [since been deleted](eviction.md), for that reason among others.
- They found nothing wrong in our own curve arithmetic or record layer, and never asked whether we should have them. [Both](write-cost.md) are gone.

## What is left

These come from reading, and were not tried. [The threat model](../docs/design.md#threat-model) has the limits that follow from the design.

- t bad members can give a former holder true receipts, and then drop the copy. Until their charter expires, a past term's t members can fool a client that reaches nobody else.
- A liar that is first to show a new charter can give false addresses with it. That costs one slow or unconfirmed read.
- One bad member can take up the caches' room with other blocks of its prefix, which leaves a hot block's readers with the members.
- An honest steward that is far behind, together with a lying one, can have a store disowned whose id changed meanwhile. It keeps its copies.

## How changed tests are checked

The author of a change wants its tests to pass. So the review reads every existing test or judge that changed, and asks three things. Was the diagnosis true? Does the new test still fail when the bug is planted? What does it no longer check?

Most changes were as strict as before, or stricter. These were not.

| the change | what it had let through | what we did |
|---|---|---|
| The simulator stopped demanding one quiet instant at the end of repair. | A shortfall that arose late could never fail, and passing a seat to another peer that lacked the copy counted as repair. | Every shortfall is followed to its end, by revision. |
| The simulator excused a copy that a fault destroyed before the writer had heard. | The excuse outlived the fault, so a write that was acknowledged afterwards could have been lost unnoticed. | An honest acknowledgement ends the excuse. |
| The ledger had to be writable at some instant of a last second. | A ledger whose terms never stop changing has such instants too. | It must also be writable in 90 of the next 100 samples. |
| The outside check accepted a refusal that names a tombstone. | It accepted any tombstone of the block. | [It was tightened.](outside-check.md) |
| The test of retired keys sent its forged stamp first. | A late stamp never again arrived as an upgrade of a stored proof. | Members alternate between the two orders. |
| The test that a bad source costs only a hedge had its limits raised by 36 ms. | Fetching had really become slower. | We undid the slowing for readers of hot blocks, and the limits went back. |
| The simulator's last write was repeated if a gap hid it. | A gap that opened after the faults, for no reason, would have passed. | Only a run that has damaged records may repeat it. |
| The checker let any conflict pass on a revision that no write had saved. | Such a conflict did not have to name what it had lost to. | It must, and that revision is then judged. |
| The test that writes give way to reads had its limits raised to 15 s and 4 s. | The product could have been slower to give way, unnoticed. | They went back to 2 s and 3 s. |

One change made measurements easier, and stays. Since `6160d8c`, each client in the lab has a line of its own, so figures over a simulated distance cannot be compared across that commit.

## Proxies, members who stay, and the changes beside them

This review read the changes to the protocol from `33e36b3b` to `46d4fa7c`, and how they combine. It ran only the tests of its two fixes: no model, no simulator and no network.

| it found | the fix |
|---|---|
| A proxy could hide a fork that every honest member reported. | [A proxied head that claims a fork does not count.](bugs/reads-5800.md) |
| A peer's second file of routes was not among a home's own, so a `restore` could overwrite it. | It is now. |

It found nothing wrong in these.

| change | what was followed through |
|---|---|
| [Members who stay](confirming.md) | Every earlier term is still merged, and leases end by voting key. Only reads of the newest revision take their word. Expiry needs every member to lack the proof, and one honest keeper has voted or taken over. That last is still an argument alone. |
| Caught liars | Caches, proxies, batches and the uplink pass the second query on whole, or refuse it. A relay cannot give the reply to another query. |
| [Proxies](proxies.md) | The nonce, the path and what each signature covers; floors, tombstones, gaps and stamps; seats that do not exist; the bounds on waiting readers. |
| [Pieces' hashes](cold-pieces.md) | Replay, compaction, a full disk and exports pass over them. `7748687b` already refuses the store by its format. |
| Permits asked ahead, and the earned directory | A permit counts only from a seat of the verified charter, in its open term. The directory is only a hint. |
| Late passes, and a mute steward | A long reply still needs a good pass. That steward neither votes nor grants leases, and judges anew at its next run whether it must wait. |

These are left, and come from reading alone.

- After three waves, a search that has heard enough asks only stewards and the silent, and not the members of a newer charter that it has just been shown. With the stewards down, a very old route may then take a second search.
- A restart can bring back the route of a seat that was lost since the directory was last saved. The peer cannot vote there, and is as one that slept through the change.
- An honest member that names proxies leaves out its proof, and a reader that stays with the members takes that for a bluff. It is not counted as a liar, but if it alone has a newer revision, the read does not wait for that.

The tests that changed were read, and none was run with a planted bug. All are as strict as before, with two remarks.
The simulator's count of heads takes those in a proxy's reply unchecked, so only its judgement of the answer would notice forged ones.
One bug that the year's model plants is now coarser, and the ledger's own test of sleepers is what checks the rule that it used to break.
