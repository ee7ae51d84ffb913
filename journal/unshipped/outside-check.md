# The check from outside: what `03c20a60` added

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

## Terms, proxies, keepers and upgrades

A third harness, which is not in the tree, drove the built programs with the local timers. Every node was a process in a network namespace of its own. A model that wrote none of the product took the rules from the manual, and read the code of proxies and the verdict only to reach their cases.
Each write has bytes of its own, and one judge treats blocks, folders and S3 objects alike. It knows a stale answer by its revision and, for S3 and imports, by the order in which the writes ended.

**No saved revision was lost, and no answer was wrong.** All figures are measured, and count each scene's last run on that commit. The machine was overloaded, so no speed was judged.

| commit | scenes | calls | faults | falsified replies | revisions read back | false entries planted, all caught |
|---|---|---|---|---|---|---|
| `33e36b3b` | all but `crowd` and `keep` | 8,196 | 154 | 23,542 | 1,608 | 161 |
| `6b3952e8` | all but `narrow` and two upgrades | 9,911 | 155 | 19,782 | 1,268 | 139 |
| `46d4fa7c` | all twelve | 10,110 | 193 | 24,727 | 1,729 | 194 |

On `2dc22839`, `crowd` and `archive` were stopped before their last reads, for want of processors. Their 3,730 calls broke no rule.

| scene | what happens | rows |
|---|---|---|
| `blocks` | Commands and two gateways put, delete, prune, read and list, beside `gc`, `export` and `watch`. The retention is a day, so after `cancel` every revision must be there. | P1 to P4, P10, P12, P14 to P18, P23, P26 to P30, P61, P75, P80, P83, P94, P97, N71 |
| `archive` | A folder whose large files come and go, and two buckets with versions, conditions and multipart uploads, beside `gc` with a retention of 4 s. Readers use `restore --sync`, tar files and the public S3 gateway. The last clean export is imported, and its answers count as reads at the time of the export. | P37, P39, P73, P95, P98, P101, P102, N25, N78 |
| `terms` | Seven peers restart every few seconds. Two members miss the writes, and some readers hear only those, two liars and at most one more. | P2, P26, P28 |
| `handover` | Seven founders leave for newcomers, beside two forgers, and their stores are deleted. | P12, P26, P58 |
| `crowd` | 48 gateways read two changing blocks at once, at times while the peers outside the cohort hear only members that are behind. On `46d4fa7c`, 3,767 replies named proxies and 92 named caches. | P26, P36 |
| `narrow` | Writes of up to 1 MB overlap on downlinks of 20 Mbit/s, during repair. | P10, P12, P50 |
| `theft` | Reads by number while an order waits, and the members' files afterwards. A thief deletes, prunes and writes through `replace-owner`. | P24, P97, P99, P100 |
| `spares` | All stewards die, and then all seven members of a cohort, 22 s apart. One other peer lies. | P76, N70 |
| `keep` | A keeper is killed, and sleeps through an erasure. Then every store is wiped. | N74 |
| three upgrades | `7748687b`, `df229703` and `7df0df12` each write blocks, folders, grants, a revocation, a prune and a receipt. All restart as the manual says, with one peer late. The level rises to 7 under load, `gc` runs, and every node is killed. | P89, P91, N4 |

In `blocks`, `archive`, `narrow` and `keep`, two peers tell the lab's lies in turn, or return with old or empty disks. Up to two others are killed, paused or cut off, one way or both. Stewards are paused, killed or wiped, gateways and commands are killed, and now and then all honest nodes are.

**A planted bug** let t − 1 members confirm a read. The first form of `terms`, with eight peers, missed it. With seven, so that every cohort has the same members, and longer cuts, it found 14 stale reads among 1,407.

**Five dead holders.** [An earlier check](../wrong-answers.md) saw only `degraded` with five holders of a block dead and no stewards. Here the verdict was `degraded` with up to four *members* dead, and `damaged` from the fifth on, in all 63 looks on three commits, from the owner's home and from new ones.
A stand-in or a former member also holds a block, so five holders can be four members, and P76 then asks for `degraded`. We found no broken promise. That the earlier harness counted such a peer is inferred, since its record is gone.

**Faults of the harness.** The upgrades first demanded the history of a block that the old release had deleted, after `gc` had rightly erased it. That history is now read back before `gc`. The changelog warns of this, and an owner who runs `gc` before `orders` gets no new wait.
The search for erased bytes first found them on every disk, because another collection's file came from the same seed.

### The scripts of earlier bugs

On `33e36b3b`, 109 of 121 scripts were right at once, on starved cores. These were not:

| scripts | why | then |
|---|---|---|
| `commit/4`, `leads/8` | the open bugs [writes-464](../bugs/writes-464.md) and [writes-465](../bugs/writes-465.md) | |
| `commit/2`, `council/8`, `gateway/2`, `keeping/4`, `wrong/1` | Their scenes need what was changed on purpose: a `revoke` with no quorum, stewards that start without peers, `wget -r`, a prune that erases at once. | Each was right once its scene allowed for that, with its last assertion unchanged. |
| `gateway/3` | `add` now refuses its tree without `--remove`. The manual says that `rclone` fails there. | not run again |
| `folders/1`, `folders/2`, `liars/3` | They could not set their scenes in time. | Each was right with more processor time. |
| `scale/2` | The lab gave no figures, twice. | **not judged** |

On `46d4fa7c` only 13 ran. Nine were right, and four could not set their scenes: `commit/2`, `commit/4`, `commit/6` and `anchors/7`. The last was right on `2dc22839`.

**Not checked:** the other rows, among them N72, N73 and N75 to N77; the public timers; power cuts that lose unsynced writes; quotas and full disks; lying stewards; liars during an upgrade; and proxies that replay, which only the simulator has.
The record shows that proxies were named, and not how many reads they served. Beside writers and faults many runs of `gc` exit with 4, and they freed only 6 to 43 MiB in a run of `archive`.
