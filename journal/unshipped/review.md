# What reviews found: what `03c20a60` added

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

## A later reading: seating, the keeper and the doors

This read the ledger's stand-ins, churn and spreading; the marker of `restore`; the parts of open uploads; `watch`, `keep` and BagIt; and both public gateways, with buckets as folders. Each fault was shown by a failing test, and is fixed.

| fault | why it was missed | test |
|---|---|---|
| A former stand-in that was chosen again, with a tenure long over, had that renewed while it still waited for its turn. That wrote it into the cohort without a charter. The silent member kept its seats in the indexes, and a restored ledger differed from a running one. | It takes a peer that stays on, and months between two sleeps. The same slip had just been mended for merges: a review's seats may hold a replacement that has not happened. | `TestTheTenureOfAStandInThatWaitsForItsTurnIsNotRenewed` |
| A file that is denied by its hash was served from an older revision, to a caller with the cookie of rclone's listing. | That path looks the file up a second time. | `TestWithTheDefaults` |
| In a bucket's folder, an object could claim another's key, and so pass the prefix of its writer's grant. | The key was taken from the block, and not compared with its name. | `TestNoObjectStandsInForAnotherKeyOfItsBucket` |

The tests that these changes replaced are as strict as before, with one exception. The year's planted bug no longer takes out only the rule for a cohort in danger. A test of the ledger still checks that rule, at levels 6 and 7.

Seen by reading, and not shown by a test:

- A keeper obeyed an erasure before it fetched what was new. If the only revision that was left repeated the erased bytes, and the network had lost them, so had the keeper. That has since been [shown, and fixed](keepers.md).
- An S3 listing also takes each key from its block.

No history of an older release was replayed beyond those that the tests keep, and no keeper or watcher was run under faults.


## Proxies, members who stay, and the changes beside them

This review read the changes to the protocol from `33e36b3b` to `46d4fa7c`, and how they combine. It ran only the tests of its two fixes: no model, no simulator and no network.

| it found | the fix |
|---|---|
| A proxy could hide a fork that every honest member reported. | A proxied head that claims a fork does not count. |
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
