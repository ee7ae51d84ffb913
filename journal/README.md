# The journal

There is one file for each decision that shaped Lanternpost, and one for each [bug](#bugs). A decision's entry opens with what ships. Then it gives the problem and how we knew, the options with their numbers, why we chose, what failed, and our wrong guesses.
When a decision changes, its entry is rewritten. [The design](../docs/design.md) says how it all fits together, and [the glossary](../docs/glossary.md) explains the words.

Many figures are from `753a175` or before it. That is the last commit before we stopped tuning for loopback, and began to judge changes by [slow and distant networks](yardstick.md).
Many commits that entries name from after `7748687b` [no longer exist](lost-history.md).
If you are new here, begin with [anchoring](anchoring.md), [release](release.md) and [gaps](gaps.md).

| about | entries |
|---|---|
| proofs | [their format](proof-format.md), [signatures](signatures.md), [believing signers who have left](anchoring.md), [outlasting the stewards](bridges.md), [the size of a cohort](cohort-size.md) |
| reads and writes | [floors](floors.md), [settling a read](settling.md), [caveats](caveats.md), [gaps](gaps.md), [revoked writers](revocation.md), [writers who race](racing-writers.md), [writes that land late](late-writes.md), [writes that wait for a term](stalls.md), [quotas](quota.md), [folders](archive.md), [freeing their space](freeing-space.md), [retention and recovery keys](retention.md), [who gives an order](giving-orders.md), [judging erasures](judging-wishes.md), [patterns to exclude](exclude.md), [unmounted disks](mounts.md), [what a restore may replace](restoring.md), [its markers](markers.md), [what a write may replace](replacing.md), [listing blocks](catalogue.md), [export and import](export.md), [freezing](freezing.md), [the gateway](gateway.md), [mirrors](mirrors.md), [the reading room](reading-room.md) |
| the ledger | [running it on CometBFT](ledger.md), [clocks](clocks.md), [leaps of the date](leaps.md), [failed replays](failed-replays.md), [never signing an epoch twice](one-history.md), [partitions](partitions.md), [motions](motions.md), [levels](levels.md), [packages and invitations](packaging.md), [what it forgets](forgetting.md) |
| membership | [seating](seating.md), [seats by capacity](capacity.md), [eviction](eviction.md), [replacing the dead in turn](churn.md), [leaving](leavers.md), [sleepers](sleepers.md), [recovering within 30 s](recovery.md) |
| repair | [reconcile](reconcile.md), [release](release.md), [repair in a storm](storms.md), [spare copies](spare-copies.md), [disks that fail](disk-health.md), [starting anew](starting-anew.md), [audits](audits.md), [showing that a revision was saved](certificates.md), [when a proposal may expire](expiry.md), [losses too many for the ledger](large-losses.md), [the store](store.md), [which orders stand](standing-orders.md), [the way out of a full store](way-out.md), [its derived keys](derived-keys.md), [a peer with 20 TB](large-peer.md), [restored backups](backups.md) |
| the network | [finding a cohort](routes.md), [streams](transport.md), [a read in one round trip](cold-reads.md), [gathering a block](gather.md), [waiting for heads](late-heads.md), [how a write travels](write-connection.md), [uploading once](upload-once.md), [whole copies](whole-copies.md), [slow lines](slow-lines.md), [peers behind NAT](nat.md), [a path that loses UDP](lost-udp.md), [versions](versions.md) |
| load | [at a server](load.md), [a node's line, and loss](one-line.md), [at a caller](calling-load.md), [reads against writes](reads-first.md), [many reads at once](many-reads.md), [strangers](strangers.md), [caches for hot blocks](hot-blocks.md), [where the time goes](where-the-time-goes.md), [when all are late at once](late-crowds.md), [what grew with the network](scale.md), [earlier runs on many machines](earlier-scale.md), [a steward of 100,000 peers](heartbeats.md) |
| cost | [the baseline](baseline.md), [a read](read-cost.md), [a write](write-cost.md), [an idle peer](idle-peer.md), [what the fixes cost](cost-of-the-fixes.md), [the guards](guards.md), [earlier figures](earlier-figures.md) |
| operators | [one verdict, and true causes](verdict.md), [showing that a copy exists](holding.md), [checking a collection](check.md), [adding an unchanged tree](stamps.md), [S3](s3.md), [the dashboard](dashboard.md), [what a volunteer gives](volunteers.md) |
| checking | [protocol code and the simulator](protocol-shape.md), [rare failures](rare-failures.md), [unexplained leads](leads.md), [liars that know no script](contests.md), [breaking each rule](mutations.md), [the lab](lab.md), [a volunteer's week](life.md), [a year of churn](year.md), [the yardstick](yardstick.md), [the checker](checker.md), [the benchmark](bench.md), [a test for each promise](promise-tests.md), [the check from outside](outside-check.md), [flaky tests](flaky-tests.md), [the order of the checks](ci-order.md), [reviews](review.md), [the tests that went](gone-tests.md), [the work that was set aside](set-aside.md), [what was left behind in `03c20a60`](left-behind.md), [merging it](merging.md), [ending the wrong answers](wrong-answers.md) |

## Things that we built and deleted

These had shipped to save processor time. Each entry says what the thing had gained, and why it went.

| what | its last commit |
|---|---|
| [Signature tables, with assembly](signatures.md) | `b211f1e` |
| [A signal handler in C for Go's monitor thread](write-cost.md#the-monitor-thread) | `623dfb6` |
| [Chores that fell due together](idle-peer.md#why-pulse-went) | `ac38866` |
| [Gathering writes into batches](write-cost.md#gathering-writes) | `d341fea` |
| [Our own records after TLS's handshake](write-connection.md#why-the-records-came-and-went) | `a5508b7` |
| [Reads that dozed](read-cost.md#dozing-and-why-it-went) | `3d72761` |

The entries on [load at a server](load.md), [load at a caller](calling-load.md), [calls without a connection](cold-reads.md), [finding a cohort](routes.md), [repair in a storm](storms.md), [caches](hot-blocks.md), [eviction](eviction.md) and [peers behind NAT](nat.md), [a path that loses UDP](lost-udp.md) name the mechanisms that they replaced.

## Bugs

There is one file for each bug that has been found since `b1b6fac`: how it showed, what caused it, how it was fixed, what that cost, and which test shows it.
A bug's name gives the area or the check in which it was found.

### Open

Each file says what was tried, or that nothing was. [The known issues](../README.md#known-issues) list the same bugs for users.

- [erasing-7700](bugs/erasing-7700.md): An order that is held over a revocation and the next grant erases
- [archive-7506](bugs/archive-7506.md): `restore` replaces another user's file that is open for writing
- [stewards-7204](bugs/stewards-7204.md): Orders that are given while most stewards' clocks are slow keep their old dates
- [stewards-7203](bugs/stewards-7203.md): Below level 8, an old or lying steward can hand in a recovery key that works early
- [writes-7604](bugs/writes-7604.md): A confirmation misses an aborted write that only a former stand-in has
- [writes-7602](bugs/writes-7602.md): An erasure that has its votes can outlast a cancel, if its order is no longer due
- [store-7413](bugs/store-7413.md): A disk with no room to rewrite any file never frees erased bytes
- [archive-7412](bugs/archive-7412.md): A restore that is killed can lose an edit of its last moment
- [archive-7411](bugs/archive-7411.md): Nested folders with the same high revision number share an address
- [reads-7409](bugs/reads-7409.md): A paused command holds up the reads of its home
- [archive-7408](bugs/archive-7408.md): Very many folders end `ls` and `gc` for good
- [writes-7407](bugs/writes-7407.md): An aborted write that only a liar holds can replace a confirmed revision
- [writes-7406](bugs/writes-7406.md): Readers can see a write again after another has replaced it
- [writes-7405](bugs/writes-7405.md): While a member is silent, an unchanged tree makes a revision
- [stewards-7404](bugs/stewards-7404.md): Three successors cost a sleeper its seat
- [stewards-7403](bugs/stewards-7403.md): Balancing counts stand-ins as holders
- [stewards-7402](bugs/stewards-7402.md): A merge moves seats faster than their bytes
- [repair-7401](bugs/repair-7401.md): A block that is overwritten in an open gap gets no clash
- [stewards-7400](bugs/stewards-7400.md): Orderly leaves can open a gap
- [archive-7308](bugs/archive-7308.md): the parts of a revoked key's uploads keep their chunks, and `gc` does not say so
- [archive-7106](bugs/archive-7106.md): uploads through two gateways can be refused half way, and keep their space
- [archive-6906](bugs/archive-6906.md): An import that is interrupted can leave a pruned or deleted revision shown
- [store-6713](bugs/store-6713.md): `usage` can date a count later than members weighed it
- [writes-6005](bugs/writes-6005.md): A log can show an attempt that was never saved
- [stewards-400](bugs/stewards-400.md): With one steward off, a cold start of the others stops writes until their operators act
- [writes-464](bugs/writes-464.md): An unfinished write that is larger than what the quota has left blocks conditional writes to its block, until a plain `put`
- [store-940](bugs/store-940.md): Writes at the same moment, or beside a prune, can take a collection past its limit in one cohort
- [store-481](bugs/store-481.md): A writer with a changed program can pass its quota with proposals that it sends to under five members
- [store-16](bugs/store-16.md): A writer's large unfinished writes hold up a handover for as long as they take to copy
- [store-15](bugs/store-15.md): An owner can gather another quota's worth of proofs each time that a cohort's members have changed
- [store-19](bugs/store-19.md): An owner can publish any number of proofs that it has kept back, though its quota is spent
- [faults-2](bugs/faults-2.md): A crowd of twenty times what narrow lines carry leaves its block unreadable
- [reads-1501](bugs/reads-1501.md): In a small network, a crowd that nearly fills every line can collapse
- [outside-120](bugs/outside-120.md): A flood from a thousand addresses fails more than a fifth of the writes
- [store-3](bugs/store-3.md): Three full members hold up a term if over 64 MiB of unfinished writes wait to be carried
- [writes-5](bugs/writes-5.md): A silent member can hold up conditional writes to a block on which a revocation cut a write short
- [writes-12](bugs/writes-12.md): A silent member can hold up a prune behind a write that ran into the quota at only one or two members
- [writes-43](bugs/writes-43.md): Two liars can lure a write that keeps losing races at one or two members
- [repair-95](bugs/repair-95.md): At a spent quota, lost races can hold up a prune that keeps several revisions
- [verdict-61](bugs/verdict-61.md): One member can hold up `where` again for each block of a folder
- [transport-468](bugs/transport-468.md): One stalling member makes a gateway take 3 to 5 s over each new name
- [writes-465](bugs/writes-465.md): Behind an unfinished write of 1 MiB, a conditional write downloads over 20 MB
- [transport-210](bugs/transport-210.md): A peer that is open on IPv4 and closed on IPv6 is out of reach of those who have only IPv6
- [transport-100](bugs/transport-100.md): While mute addresses never stop coming, a dial that needs over a second can starve
- [transport-743](bugs/transport-743.md): Strangers who send or draw 30 to 64 Mbit/s can have slow writers and long reads evicted
- [reads-745](bugs/reads-745.md): A client that has read only small blocks can start so many large reads at once that some fail
- [reads-1091](bugs/reads-1091.md): A read does not fall back to an older revision that only leavers have
- [transport-131](bugs/transport-131.md): The first moment of a flood can evict an honest reader, and get it refused
- [transport-171](bugs/transport-171.md): A reader that begins with a flood, or is very slow, can be refused for some seconds
- [repair-400](bugs/repair-400.md): A member on a slow line does not catch up while its cohorts are busy
- [archive-852](bugs/archive-852.md): Stalled downloads of the largest chunks take a gateway past its bound on memory
- [transport-61](bugs/transport-61.md): On busy home lines, repair now and then ends after the lab's deadline
- [faults-3](bugs/faults-3.md): Reads on real lines take longer than 200 ms at p99
- [stewards-980](bugs/stewards-980.md): A raise to level 6 cannot be put off in the last epoch before the named one
- [stewards-561](bugs/stewards-561.md): A lying steward can put more than one ration in a file of each other steward's log
- [archive-770](bugs/archive-770.md): Near its quota, an `add` that has lost its line takes 75 s to fail
- [archive-606](bugs/archive-606.md): `wget` with saved session cookies fails once when a file has changed

### Limits

Each file argues why this lies beyond [the threat model](../docs/design.md#threat-model).

- [writes-470](bugs/writes-470.md): Five bad members of seven can acknowledge a write and drop it
- [repair-471](bugs/repair-471.md): Five bad members can have a holder that is leaving or short of room release the last copy, and then drop theirs
- [reads-482](bugs/reads-482.md): A writer and five former members can pass off a forgery as fresh and anchored to a reader on their old route
- [stewards-701](bugs/stewards-701.md): Whoever keeps getting new identities captures a chosen cohort in the end
- [verdict-478](bugs/verdict-478.md): `where` counts a liar that borrows its sample as a copy
- [store-477](bugs/store-477.md): A store whose index was lost before its first upgrade can report a pruned revision as lost
- [archive-331](bugs/archive-331.md): `move` can take a cohort that was cut off until its write-off for the newest
- [archive-600](bugs/archive-600.md): `wget -c` joins two versions of a file behind a caching proxy
- [stewards-723](bugs/stewards-723.md): Stewards that are wiped one at a time can pass a second history on, if the later council cannot be shown to have decided a block
- [stewards-560](bugs/stewards-560.md): With four stewards, one dead and one restored stop writes until the dead one returns or `--without` is given
- [archive-310](bugs/archive-310.md): `put` can replace a folder of which gaps hide every trace
- [archive-427](bugs/archive-427.md): `rclone` makes no exact copy
- [archive-430](bugs/archive-430.md): A mirror is stuck once a file has become a folder, or the reverse
- [archive-763](bugs/archive-763.md): A mirror of `:webdav:NAME/PATH` can switch to another folder

### No bug

- [archive-137](bugs/archive-137.md): `move` cannot read a network of `753a175`
- [reads-823](bugs/reads-823.md): A plain `get` can exit with 9 during a change of council or an orderly restart
- [reads-2](bugs/reads-2.md): `move --proofs` was suspected of not syncing what it writes

### Fixed

- [archive-6512](bugs/archive-6512.md): A second import into a standby uploaded chunks again, and spent the quota
- [archive-7505](bugs/archive-7505.md): A user's mirror never deleted a folder that its owner could not read
- [archive-7504](bugs/archive-7504.md): `add` published the old copy beneath a mount point
- [archive-7503](bugs/archive-7503.md): Overlapping syncs called saved files kept
- [archive-7502](bugs/archive-7502.md): `ls` of a folder's own name listed a part of another
- [archive-7501](bugs/archive-7501.md): `restore` replaced an open file to set its time
- [archive-7500](bugs/archive-7500.md): `--repair-from` did not mend from a copy whose bytes had shifted
- [stewards-7202](bugs/stewards-7202.md): `gc` frees nothing after clocks that were ahead are put right
- [stewards-7201](bugs/stewards-7201.md): Time in which the stewards have no quorum counts as retention
- [outside-7200](bugs/outside-7200.md): `up` forks a restored ledger when peers from outside its folder are late
- [writes-7605](bugs/writes-7605.md): `cancel --since` succeeded, and an aborted `delete` then erased the folder
- [writes-7603](bugs/writes-7603.md): An `add` was confirmed while the only holder of an aborted write had no seat
- [writes-7601](bugs/writes-7601.md): A cancel succeeded beside an erasure that it could not finish
- [writes-7600](bugs/writes-7600.md): A copy that was given back after a handover was taken, but reported as refused
- [archive-7410](bugs/archive-7410.md): The backup that the guide asked for was too little for a new owner
- [archive-7307](bugs/archive-7307.md): after an accepted gap, what S3 deleted was never erased
- [archive-7306](bugs/archive-7306.md): `cancel --recovery-key` could erase with no wait
- [archive-7305](bugs/archive-7305.md): `erase` exited with 0 and left a deleted version
- [archive-7304](bugs/archive-7304.md): `erase` refused the chunks of a folder whose name lies in another's
- [archive-7303](bugs/archive-7303.md): `erase` could not reach the parts that an earlier release had uploaded
- [archive-7302](bugs/archive-7302.md): `cancel --by` left a version under another key's prune
- [archive-7301](bugs/archive-7301.md): members went by an order that was listed as void
- [archive-7300](bugs/archive-7300.md): a grant revived a void order that its key had restated
- [archive-7105](bugs/archive-7105.md): one fast clock dated all later versions in the future
- [archive-7104](bugs/archive-7104.md): a home's secret was saved in an object's metadata
- [archive-7103](bugs/archive-7103.md): an abort that raced a completion got 503
- [archive-7102](bugs/archive-7102.md): an abort succeeded although its upload had made a version
- [archive-7101](bugs/archive-7101.md): a writer with one prefix could forge uploads, or break their listing
- [archive-7100](bugs/archive-7100.md): with one member silent, each request with nothing to do took seconds
- [archive-6511](bugs/archive-6511.md): A second export forgot a loss that the first had reported
- [archive-6510](bugs/archive-6510.md): A copied cancel showed in a standby what the first network had erased
- [reads-6509](bugs/reads-6509.md): A member whose index failed during a read said that a revision was not hidden
- [store-7004](bugs/store-7004.md): A nearly full peer never freed erased bytes
- [store-7003](bugs/store-7003.md): On full stores the retention never began
- [store-7002](bugs/store-7002.md): A block that was deleted 64 times in each retention was never erased
- [store-7001](bugs/store-7001.md): `gc` never freed a key that was overwritten over 1,024 times in each retention
- [store-7000](bugs/store-7000.md): Over 1,024 delete markers brought a pruned revision back
- [reads-6807](bugs/reads-6807.md): An address with a revision gave another folder's bytes
- [transport-6508](bugs/transport-6508.md): No read succeeded on a line that drops only the full datagrams that come in
- [archive-6706](bugs/archive-6706.md): `add` said saved over rot that a lost list hid
- [archive-6905](bugs/archive-6905.md): A collection at two thirds of its quota could not be moved into the same quota
- [archive-6904](bugs/archive-6904.md): A rescue within one network accepted the rescuer's own gaps
- [archive-6903](bugs/archive-6903.md): After a later export, `import` succeeded without what the network had lost
- [archive-6902](bugs/archive-6902.md): A standby erased what another key had deleted in the first network
- [archive-6901](bugs/archive-6901.md): A stopped import left in force a prune that had been cancelled
- [archive-6900](bugs/archive-6900.md): `move` published what was pruned or deleted
- [repair-6810](bugs/repair-6810.md): `leave` could not succeed in a container
- [repair-6809](bugs/repair-6809.md): A peer in a container joined again as soon as it had left
- [reads-6808](bugs/reads-6808.md): A paused command made its home's gateway answer 500
- [reads-6806](bugs/reads-6806.md): A mistyped collection was an empty page, and pages did not fit a phone
- [reads-6805](bugs/reads-6805.md): The reading room failed on deleted folders
- [reads-6804](bugs/reads-6804.md): Pages showed an order to prune as a save or as the delete
- [reads-6803](bugs/reads-6803.md): A listing lost its caveat, and the 503 before it blamed the members
- [verdict-6802](bugs/verdict-6802.md): The verdict's advice split the stewards' vote
- [verdict-6801](bugs/verdict-6801.md): The dashboard said ok while readers were refused for good
- [verdict-6800](bugs/verdict-6800.md): An evicted or full peer's own dashboard was green
- [archive-6715](bugs/archive-6715.md): Deleting a folder hid the chunks of a live copy
- [archive-6714](bugs/archive-6714.md): `log` and `diff` misreported an object
- [archive-6712](bugs/archive-6712.md): A file of mode 000 was called never saved
- [archive-6711](bugs/archive-6711.md): `cat` called a file absent, or gave another folder's
- [verdict-6710](bugs/verdict-6710.md): `where` passed an unanchored revision
- [archive-6709](bugs/archive-6709.md): `--repair-from` could not mend a large object
- [archive-6708](bugs/archive-6708.md): `--repair-from` reported an upload that never happened
- [archive-6707](bugs/archive-6707.md): A resumed `check` passed a revision that it had never sampled
- [archive-6705](bugs/archive-6705.md): A stray file hid a disk that was not mounted
- [archive-6704](bugs/archive-6704.md): `add` published old bytes after a power cut
- [archive-6703](bugs/archive-6703.md): A sync could not delete on a full disk
- [archive-6702](bugs/archive-6702.md): A marker spoilt the copy that would repair a folder
- [archive-6701](bugs/archive-6701.md): Other restores took a marker away
- [archive-6700](bugs/archive-6700.md): A restore's marker outlived it where no lock could be had
- [transport-6603](bugs/transport-6603.md): No write succeeded from a line that dropped full datagrams
- [transport-6602](bugs/transport-6602.md): A gateway shunned TCP to a member that had lost UDP
- [reads-6601](bugs/reads-6601.md): One live seed among over a hundred was not reached
- [transport-6600](bugs/transport-6600.md): UDP that was lost at the stewards stopped all writes for two minutes
- [stewards-6406](bugs/stewards-6406.md): `raise-level 8` skips its check if it races the rise to 7
- [outside-6405](bugs/outside-6405.md): `up` never resumes once most peers' folders are gone
- [outside-6404](bugs/outside-6404.md): `up` never resumes once its collection is frozen
- [stewards-6403](bugs/stewards-6403.md): A steward signs the epochs of a replay before it knows that its rules are the ledger's
- [stewards-6402](bugs/stewards-6402.md): A program with other rules makes all stewards set their ledgers aside, for good
- [stewards-6401](bugs/stewards-6401.md): After an outage of the stewards, an added recovery key works early, and nobody is warned
- [stewards-6400](bugs/stewards-6400.md): After an outage of the stewards, orders erase before the retention, and `--since` misses them
- [archive-6320](bugs/archive-6320.md): a gateway with a slow clock dated a version before the last
- [archive-6319](bugs/archive-6319.md): `MfaDelete` got 200, and was not carried out
- [archive-6318](bugs/archive-6318.md): a second gateway admitted an object that could not fit
- [archive-6317](bugs/archive-6317.md): trailing checksums from minio-go were called wrong
- [archive-6316](bugs/archive-6316.md): a grant for a bucket could not upload in parts
- [archive-6315](bugs/archive-6315.md): a deleted folder made S3 listings time out
- [archive-6314](bugs/archive-6314.md): a writer with one prefix could show any key in a listing
- [archive-6313](bugs/archive-6313.md): versions and markers were listed out of order
- [archive-6312](bugs/archive-6312.md): lists of ETags and weak ones never matched
- [archive-6311](bugs/archive-6311.md): a presigned put was not held to its link
- [archive-6310](bugs/archive-6310.md): a part copied from an open range gained a byte
- [archive-6309](bugs/archive-6309.md): a put that its grant forbade spent the quota for good
- [archive-6308](bugs/archive-6308.md): to abort an upload ordered a deleted object erased
- [archive-6307](bugs/archive-6307.md): a part that raced a completion kept its space
- [archive-6306](bugs/archive-6306.md): a bucket was deleted over puts that got 200
- [archive-6305](bugs/archive-6305.md): to delete one S3 version erased another, and a put could take effect twice
- [archive-6304](bugs/archive-6304.md): connections with no key shut everybody out of S3
- [archive-6303](bugs/archive-6303.md): unsigned bytes were saved if the closing chunk was left out
- [archive-6302](bugs/archive-6302.md): a bucket that was brought back lost its versioning
- [archive-6301](bugs/archive-6301.md): a copy onto itself undid a put
- [archive-6300](bugs/archive-6300.md): an empty condition or version id was passed over
- [archive-6218](bugs/archive-6218.md): `restore --sync --overwrite` emptied another disk that was mounted in its target
- [archive-6217](bugs/archive-6217.md): `restore` of an object never replaced its older version
- [archive-6216](bugs/archive-6216.md): A resumed `restore` forgot the top's permissions and time
- [archive-6215](bugs/archive-6215.md): A read-only top stopped the next `restore`
- [archive-6214](bugs/archive-6214.md): A change of case stopped a mirror on exFAT
- [archive-6213](bugs/archive-6213.md): Root's `lost+found` stopped every delete in a mirror
- [archive-6212](bugs/archive-6212.md): `restore` lost an edit that came between its last look and its rename
- [archive-6211](bugs/archive-6211.md): `restore --sync` broke a repository that it said it kept
- [archive-6210](bugs/archive-6210.md): `restore` destroyed an edit that kept the file's size and time
- [archive-6209](bugs/archive-6209.md): `restore --sync` deleted a file on the word of an unconfirmed log
- [archive-6208](bugs/archive-6208.md): An export did not mend its damaged genesis
- [archive-6207](bugs/archive-6207.md): `import` failed for good over erased tombstones
- [archive-6206](bugs/archive-6206.md): A later export left a kept proof unchecked
- [archive-6205](bugs/archive-6205.md): A later export took the stamp off a kept proof
- [archive-6204](bugs/archive-6204.md): `import` passed over a lost proof unasked
- [archive-6203](bugs/archive-6203.md): A journal that two networks' exports shared rolled a block back
- [archive-6202](bugs/archive-6202.md): An import turned an erasure's tombstone into a delete in force
- [archive-6201](bugs/archive-6201.md): `move` hid a revision that a prune had kept
- [archive-6200](bugs/archive-6200.md): `import --replace` of an older backup erased what a `move` had brought
- [archive-6115](bugs/archive-6115.md): a `gc` whose clock was ahead never erased a block that kept getting orders
- [archive-6114](bugs/archive-6114.md): `accept FILE` called a whole grant incomplete
- [archive-6113](bugs/archive-6113.md): the chunks of a folder that an earlier release had pruned were never freed or named
- [archive-6112](bugs/archive-6112.md): `delete FOLDER/PATH` said deleted, and the file stayed public
- [archive-6111](bugs/archive-6111.md): `replace-owner` at a spent quota locked everybody out
- [archive-6110](bugs/archive-6110.md): `cancel` said that nothing was written, and took effect
- [archive-6109](bugs/archive-6109.md): `cancel --since` opened finished uploads again
- [archive-6108](bugs/archive-6108.md): a second `cancel --since` took back the orders that the first had left
- [archive-6107](bugs/archive-6107.md): `gc` doubled a folder whose delete had been cancelled
- [archive-6106](bugs/archive-6106.md): `cancel` with flags brought back other versions than `orders` showed
- [archive-6105](bugs/archive-6105.md): an empty `--prefix` granted everything
- [archive-6104](bugs/archive-6104.md): `prune --recovery-key` said "erased", and left the files public
- [archive-6103](bugs/archive-6103.md): `erase` of a multipart object exited with 0 and erased nothing
- [archive-6102](bugs/archive-6102.md): void orders came back to life when their key got rights again
- [archive-6101](bugs/archive-6101.md): `gc` made an unanchored revision anchored
- [writes-6100](bugs/writes-6100.md): `revoke` signed a thief's last deletes as the owner's
- [writes-6004](bugs/writes-6004.md): An unchanged `add` succeeded beneath an aborted write, and in a frozen collection
- [writes-6003](bugs/writes-6003.md): One put took effect twice, and undid later writes
- [writes-6002](bugs/writes-6002.md): A paused `gc` erased what `cancel` had brought back
- [writes-6001](bugs/writes-6001.md): `gc` erased the chunks of a put that then succeeded
- [writes-6000](bugs/writes-6000.md): To delete one version of an object erased another, whose put had succeeded
- [archive-6507](bugs/archive-6507.md): `verify` blamed a signed file for its twin
- [archive-6506](bugs/archive-6506.md): `find` missed Greek names in another case
- [archive-6505](bugs/archive-6505.md): A zip file moved old dates a century ahead
- [archive-6504](bugs/archive-6504.md): A zip file that was cut short passed for whole behind nginx
- [outside-6503](bugs/outside-6503.md): No download link in `/files` worked in a browser
- [outside-6502](bugs/outside-6502.md): A gateway showed any visitor the volunteers' names and addresses
- [archive-6501](bugs/archive-6501.md): A home's secret inside a longer file was published
- [archive-6500](bugs/archive-6500.md): An `--ignore` with an invisible character, or with two lines, published the file
- [writes-5900](bugs/writes-5900.md): A gateway on a very slow line with a deep queue refused some writes that were moving
- [archive-3300](bugs/archive-3300.md): `gc` could erase the chunks of an open upload's part that a listing lacked
- [archive-3205](bugs/archive-3205.md): `add` took a half-restored tree with no draft for a deletion
- [stewards-3306](bugs/stewards-3306.md): With one liar, stewards that follow could help to decide two blocks at one height
- [archive-3305](bugs/archive-3305.md): Racing writers in a running network could leave `move` at exit code 4 for good
- [archive-3304](bugs/archive-3304.md): Peers that had restarted without stewards took the freeze of a replaced key
- [verdict-3303](bugs/verdict-3303.md): `status` said that a read had failed which spare copies would have served
- [archive-3302](bugs/archive-3302.md): `add` let any tree replace a folder whose manifest could not be read
- [archive-3301](bugs/archive-3301.md): A repeated completion could get 200 for an object without its chunks
- [archive-1016](bugs/archive-1016.md): `add` of a subfolder of a disk does not notice that the disk is away
- [verdict-480](bugs/verdict-480.md): A liar can add to a finding's count
| area | bugs |
|---|---|
| admitted | [1](bugs/admitted-1.md), [2](bugs/admitted-2.md), [3](bugs/admitted-3.md), [4](bugs/admitted-4.md), [5](bugs/admitted-5.md), [6](bugs/admitted-6.md), [7](bugs/admitted-7.md), [8](bugs/admitted-8.md), [9](bugs/admitted-9.md), [10](bugs/admitted-10.md), [11](bugs/admitted-11.md), [12](bugs/admitted-12.md), [13](bugs/admitted-13.md) |
| archive | [1](bugs/archive-1.md), [2](bugs/archive-2.md), [3](bugs/archive-3.md), [4](bugs/archive-4.md), [5](bugs/archive-5.md), [6](bugs/archive-6.md), [7](bugs/archive-7.md), [8](bugs/archive-8.md), [9](bugs/archive-9.md), [10](bugs/archive-10.md), [11](bugs/archive-11.md), [12](bugs/archive-12.md), [13](bugs/archive-13.md), [14](bugs/archive-14.md), [15](bugs/archive-15.md), [16](bugs/archive-16.md), [17](bugs/archive-17.md), [18](bugs/archive-18.md), [19](bugs/archive-19.md), [20](bugs/archive-20.md), [21](bugs/archive-21.md), [22](bugs/archive-22.md), [23](bugs/archive-23.md), [24](bugs/archive-24.md), [25](bugs/archive-25.md), [26](bugs/archive-26.md), [27](bugs/archive-27.md), [28](bugs/archive-28.md), [29](bugs/archive-29.md), [30](bugs/archive-30.md), [31](bugs/archive-31.md), [32](bugs/archive-32.md), [33](bugs/archive-33.md), [34](bugs/archive-34.md), [35](bugs/archive-35.md), [36](bugs/archive-36.md), [37](bugs/archive-37.md), [38](bugs/archive-38.md), [39](bugs/archive-39.md), [40](bugs/archive-40.md), [41](bugs/archive-41.md), [42](bugs/archive-42.md), [43](bugs/archive-43.md), [44](bugs/archive-44.md), [45](bugs/archive-45.md), [46](bugs/archive-46.md), [47](bugs/archive-47.md), [48](bugs/archive-48.md), [49](bugs/archive-49.md), [50](bugs/archive-50.md), [51](bugs/archive-51.md), [52](bugs/archive-52.md), [53](bugs/archive-53.md), [54](bugs/archive-54.md), [55](bugs/archive-55.md), [56](bugs/archive-56.md), [57](bugs/archive-57.md), [58](bugs/archive-58.md), [59](bugs/archive-59.md), [60](bugs/archive-60.md), [61](bugs/archive-61.md), [62](bugs/archive-62.md), [63](bugs/archive-63.md), [64](bugs/archive-64.md), [65](bugs/archive-65.md), [66](bugs/archive-66.md), [67](bugs/archive-67.md), [68](bugs/archive-68.md), [69](bugs/archive-69.md), [70](bugs/archive-70.md), [80](bugs/archive-80.md), [81](bugs/archive-81.md), [82](bugs/archive-82.md), [83](bugs/archive-83.md), [84](bugs/archive-84.md), [90](bugs/archive-90.md), [91](bugs/archive-91.md), [92](bugs/archive-92.md), [93](bugs/archive-93.md), [94](bugs/archive-94.md), [95](bugs/archive-95.md), [110](bugs/archive-110.md), [120](bugs/archive-120.md), [121](bugs/archive-121.md), [122](bugs/archive-122.md), [123](bugs/archive-123.md), [124](bugs/archive-124.md), [125](bugs/archive-125.md), [130](bugs/archive-130.md), [131](bugs/archive-131.md), [132](bugs/archive-132.md), [133](bugs/archive-133.md), [134](bugs/archive-134.md), [135](bugs/archive-135.md), [136](bugs/archive-136.md), [140](bugs/archive-140.md), [141](bugs/archive-141.md), [142](bugs/archive-142.md), [150](bugs/archive-150.md), [170](bugs/archive-170.md), [171](bugs/archive-171.md), [172](bugs/archive-172.md), [173](bugs/archive-173.md), [174](bugs/archive-174.md), [175](bugs/archive-175.md), [176](bugs/archive-176.md), [177](bugs/archive-177.md), [178](bugs/archive-178.md), [179](bugs/archive-179.md), [180](bugs/archive-180.md), [181](bugs/archive-181.md), [182](bugs/archive-182.md), [183](bugs/archive-183.md), [184](bugs/archive-184.md), [185](bugs/archive-185.md), [190](bugs/archive-190.md), [191](bugs/archive-191.md), [192](bugs/archive-192.md), [193](bugs/archive-193.md), [194](bugs/archive-194.md), [200](bugs/archive-200.md), [201](bugs/archive-201.md), [202](bugs/archive-202.md), [203](bugs/archive-203.md), [204](bugs/archive-204.md), [210](bugs/archive-210.md), [211](bugs/archive-211.md), [212](bugs/archive-212.md), [213](bugs/archive-213.md), [214](bugs/archive-214.md), [215](bugs/archive-215.md), [220](bugs/archive-220.md), [221](bugs/archive-221.md), [222](bugs/archive-222.md), [230](bugs/archive-230.md), [231](bugs/archive-231.md), [232](bugs/archive-232.md), [233](bugs/archive-233.md), [240](bugs/archive-240.md), [241](bugs/archive-241.md), [242](bugs/archive-242.md), [243](bugs/archive-243.md), [244](bugs/archive-244.md), [245](bugs/archive-245.md), [246](bugs/archive-246.md), [247](bugs/archive-247.md), [3200](bugs/archive-3200.md), [3201](bugs/archive-3201.md), [3202](bugs/archive-3202.md), [3203](bugs/archive-3203.md), [3204](bugs/archive-3204.md), [3206](bugs/archive-3206.md) |
| faults | [1](bugs/faults-1.md), [4](bugs/faults-4.md), [20](bugs/faults-20.md), [30](bugs/faults-30.md), [3402](bugs/faults-3402.md) |
| handover | [1](bugs/handover-1.md), [2](bugs/handover-2.md), [3](bugs/handover-3.md), [4](bugs/handover-4.md), [5](bugs/handover-5.md) |
| outside | [1](bugs/outside-1.md), [2](bugs/outside-2.md), [3](bugs/outside-3.md), [4](bugs/outside-4.md), [5](bugs/outside-5.md), [6](bugs/outside-6.md), [7](bugs/outside-7.md), [8](bugs/outside-8.md), [9](bugs/outside-9.md), [10](bugs/outside-10.md), [11](bugs/outside-11.md), [12](bugs/outside-12.md), [13](bugs/outside-13.md), [14](bugs/outside-14.md), [31](bugs/outside-31.md), [32](bugs/outside-32.md), [33](bugs/outside-33.md), [34](bugs/outside-34.md), [41](bugs/outside-41.md), [42](bugs/outside-42.md), [43](bugs/outside-43.md), [44](bugs/outside-44.md), [45](bugs/outside-45.md), [60](bugs/outside-60.md), [61](bugs/outside-61.md), [70](bugs/outside-70.md), [71](bugs/outside-71.md), [72](bugs/outside-72.md), [80](bugs/outside-80.md), [81](bugs/outside-81.md), [90](bugs/outside-90.md), [100](bugs/outside-100.md), [130](bugs/outside-130.md), [131](bugs/outside-131.md), [150](bugs/outside-150.md), [151](bugs/outside-151.md), [180](bugs/outside-180.md), [200](bugs/outside-200.md), [210](bugs/outside-210.md), [211](bugs/outside-211.md), [3401](bugs/outside-3401.md) |
| protocol | [1](bugs/protocol-1.md), [2](bugs/protocol-2.md), [3](bugs/protocol-3.md), [4](bugs/protocol-4.md), [5](bugs/protocol-5.md), [6](bugs/protocol-6.md), [7](bugs/protocol-7.md), [8](bugs/protocol-8.md), [9](bugs/protocol-9.md), [10](bugs/protocol-10.md), [11](bugs/protocol-11.md), [12](bugs/protocol-12.md), [13](bugs/protocol-13.md), [14](bugs/protocol-14.md), [15](bugs/protocol-15.md), [16](bugs/protocol-16.md), [17](bugs/protocol-17.md), [18](bugs/protocol-18.md) |
| reads | [1](bugs/reads-1.md), [3](bugs/reads-3.md), [4](bugs/reads-4.md), [5](bugs/reads-5.md), [6](bugs/reads-6.md), [7](bugs/reads-7.md), [8](bugs/reads-8.md), [9](bugs/reads-9.md), [10](bugs/reads-10.md), [20](bugs/reads-20.md), [21](bugs/reads-21.md), [30](bugs/reads-30.md), [40](bugs/reads-40.md), [50](bugs/reads-50.md), [51](bugs/reads-51.md), [52](bugs/reads-52.md), [53](bugs/reads-53.md), [54](bugs/reads-54.md), [60](bugs/reads-60.md), [61](bugs/reads-61.md), [62](bugs/reads-62.md) |
| repair | [1](bugs/repair-1.md), [2](bugs/repair-2.md), [3](bugs/repair-3.md), [4](bugs/repair-4.md), [5](bugs/repair-5.md), [6](bugs/repair-6.md), [7](bugs/repair-7.md), [8](bugs/repair-8.md), [9](bugs/repair-9.md), [10](bugs/repair-10.md), [11](bugs/repair-11.md), [12](bugs/repair-12.md), [13](bugs/repair-13.md), [14](bugs/repair-14.md), [15](bugs/repair-15.md), [16](bugs/repair-16.md), [17](bugs/repair-17.md), [18](bugs/repair-18.md), [19](bugs/repair-19.md), [20](bugs/repair-20.md), [21](bugs/repair-21.md), [22](bugs/repair-22.md), [23](bugs/repair-23.md), [24](bugs/repair-24.md), [25](bugs/repair-25.md), [26](bugs/repair-26.md), [27](bugs/repair-27.md), [28](bugs/repair-28.md), [29](bugs/repair-29.md), [30](bugs/repair-30.md), [31](bugs/repair-31.md), [32](bugs/repair-32.md), [33](bugs/repair-33.md), [34](bugs/repair-34.md), [35](bugs/repair-35.md), [36](bugs/repair-36.md), [37](bugs/repair-37.md), [38](bugs/repair-38.md), [39](bugs/repair-39.md), [40](bugs/repair-40.md), [41](bugs/repair-41.md), [42](bugs/repair-42.md), [50](bugs/repair-50.md), [51](bugs/repair-51.md), [52](bugs/repair-52.md), [53](bugs/repair-53.md), [60](bugs/repair-60.md), [70](bugs/repair-70.md), [71](bugs/repair-71.md), [80](bugs/repair-80.md), [81](bugs/repair-81.md), [90](bugs/repair-90.md), [91](bugs/repair-91.md), [92](bugs/repair-92.md), [93](bugs/repair-93.md), [94](bugs/repair-94.md), [100](bugs/repair-100.md), [110](bugs/repair-110.md), [120](bugs/repair-120.md), [121](bugs/repair-121.md), [122](bugs/repair-122.md), [130](bugs/repair-130.md), [131](bugs/repair-131.md), [132](bugs/repair-132.md), [133](bugs/repair-133.md), [140](bugs/repair-140.md), [141](bugs/repair-141.md), [150](bugs/repair-150.md), [151](bugs/repair-151.md), [170](bugs/repair-170.md), [171](bugs/repair-171.md), [172](bugs/repair-172.md), [173](bugs/repair-173.md), [180](bugs/repair-180.md), [181](bugs/repair-181.md), [190](bugs/repair-190.md) |
| sim | [1](bugs/sim-1.md), [2](bugs/sim-2.md), [3](bugs/sim-3.md), [4](bugs/sim-4.md), [5](bugs/sim-5.md), [6](bugs/sim-6.md), [7](bugs/sim-7.md), [8](bugs/sim-8.md), [9](bugs/sim-9.md), [10](bugs/sim-10.md), [11](bugs/sim-11.md), [12](bugs/sim-12.md), [13](bugs/sim-13.md), [14](bugs/sim-14.md), [20](bugs/sim-20.md), [21](bugs/sim-21.md), [22](bugs/sim-22.md), [23](bugs/sim-23.md), [24](bugs/sim-24.md), [25](bugs/sim-25.md) |
| stewards | [1](bugs/stewards-1.md), [2](bugs/stewards-2.md), [3](bugs/stewards-3.md), [4](bugs/stewards-4.md), [5](bugs/stewards-5.md), [6](bugs/stewards-6.md), [7](bugs/stewards-7.md), [8](bugs/stewards-8.md), [9](bugs/stewards-9.md), [10](bugs/stewards-10.md), [11](bugs/stewards-11.md), [12](bugs/stewards-12.md), [13](bugs/stewards-13.md), [14](bugs/stewards-14.md), [15](bugs/stewards-15.md), [16](bugs/stewards-16.md), [17](bugs/stewards-17.md), [18](bugs/stewards-18.md), [19](bugs/stewards-19.md), [20](bugs/stewards-20.md), [21](bugs/stewards-21.md), [22](bugs/stewards-22.md), [23](bugs/stewards-23.md), [24](bugs/stewards-24.md), [25](bugs/stewards-25.md), [26](bugs/stewards-26.md), [27](bugs/stewards-27.md), [28](bugs/stewards-28.md), [29](bugs/stewards-29.md), [30](bugs/stewards-30.md), [31](bugs/stewards-31.md), [32](bugs/stewards-32.md), [33](bugs/stewards-33.md), [34](bugs/stewards-34.md), [35](bugs/stewards-35.md), [36](bugs/stewards-36.md), [37](bugs/stewards-37.md), [38](bugs/stewards-38.md), [39](bugs/stewards-39.md), [45](bugs/stewards-45.md), [50](bugs/stewards-50.md), [51](bugs/stewards-51.md), [52](bugs/stewards-52.md), [53](bugs/stewards-53.md), [54](bugs/stewards-54.md), [55](bugs/stewards-55.md), [60](bugs/stewards-60.md), [61](bugs/stewards-61.md), [62](bugs/stewards-62.md), [63](bugs/stewards-63.md), [70](bugs/stewards-70.md), [71](bugs/stewards-71.md), [72](bugs/stewards-72.md), [80](bugs/stewards-80.md), [90](bugs/stewards-90.md), [91](bugs/stewards-91.md), [100](bugs/stewards-100.md), [101](bugs/stewards-101.md), [102](bugs/stewards-102.md), [103](bugs/stewards-103.md), [110](bugs/stewards-110.md), [111](bugs/stewards-111.md), [112](bugs/stewards-112.md), [113](bugs/stewards-113.md), [114](bugs/stewards-114.md), [115](bugs/stewards-115.md), [120](bugs/stewards-120.md), [121](bugs/stewards-121.md), [122](bugs/stewards-122.md), [130](bugs/stewards-130.md), [131](bugs/stewards-131.md), [132](bugs/stewards-132.md), [133](bugs/stewards-133.md), [134](bugs/stewards-134.md), [135](bugs/stewards-135.md), [136](bugs/stewards-136.md) |
| store | [1](bugs/store-1.md), [2](bugs/store-2.md), [4](bugs/store-4.md), [5](bugs/store-5.md), [6](bugs/store-6.md), [7](bugs/store-7.md), [8](bugs/store-8.md), [9](bugs/store-9.md), [10](bugs/store-10.md), [11](bugs/store-11.md), [12](bugs/store-12.md), [13](bugs/store-13.md), [14](bugs/store-14.md), [17](bugs/store-17.md), [18](bugs/store-18.md), [20](bugs/store-20.md), [21](bugs/store-21.md), [22](bugs/store-22.md), [23](bugs/store-23.md), [24](bugs/store-24.md), [30](bugs/store-30.md), [31](bugs/store-31.md), [32](bugs/store-32.md), [40](bugs/store-40.md), [41](bugs/store-41.md), [50](bugs/store-50.md), [51](bugs/store-51.md), [52](bugs/store-52.md), [53](bugs/store-53.md), [54](bugs/store-54.md), [55](bugs/store-55.md), [60](bugs/store-60.md), [70](bugs/store-70.md), [80](bugs/store-80.md), [90](bugs/store-90.md), [110](bugs/store-110.md), [111](bugs/store-111.md), [112](bugs/store-112.md), [114](bugs/store-114.md), [115](bugs/store-115.md), [120](bugs/store-120.md), [121](bugs/store-121.md), [130](bugs/store-130.md), [131](bugs/store-131.md), [140](bugs/store-140.md), [3400](bugs/store-3400.md) |
| transport | [1](bugs/transport-1.md), [2](bugs/transport-2.md), [3](bugs/transport-3.md), [4](bugs/transport-4.md), [5](bugs/transport-5.md), [6](bugs/transport-6.md), [7](bugs/transport-7.md), [8](bugs/transport-8.md), [9](bugs/transport-9.md), [10](bugs/transport-10.md), [11](bugs/transport-11.md), [12](bugs/transport-12.md), [13](bugs/transport-13.md), [14](bugs/transport-14.md), [15](bugs/transport-15.md), [16](bugs/transport-16.md), [17](bugs/transport-17.md), [18](bugs/transport-18.md), [19](bugs/transport-19.md), [20](bugs/transport-20.md), [21](bugs/transport-21.md), [22](bugs/transport-22.md), [23](bugs/transport-23.md), [24](bugs/transport-24.md), [25](bugs/transport-25.md), [26](bugs/transport-26.md), [27](bugs/transport-27.md), [28](bugs/transport-28.md), [29](bugs/transport-29.md), [30](bugs/transport-30.md), [40](bugs/transport-40.md), [41](bugs/transport-41.md), [42](bugs/transport-42.md), [43](bugs/transport-43.md), [44](bugs/transport-44.md), [45](bugs/transport-45.md), [46](bugs/transport-46.md), [47](bugs/transport-47.md), [48](bugs/transport-48.md), [49](bugs/transport-49.md), [50](bugs/transport-50.md), [51](bugs/transport-51.md), [60](bugs/transport-60.md), [62](bugs/transport-62.md), [63](bugs/transport-63.md), [64](bugs/transport-64.md), [65](bugs/transport-65.md), [70](bugs/transport-70.md), [80](bugs/transport-80.md), [90](bugs/transport-90.md), [110](bugs/transport-110.md), [130](bugs/transport-130.md), [140](bugs/transport-140.md), [160](bugs/transport-160.md), [170](bugs/transport-170.md), [172](bugs/transport-172.md), [180](bugs/transport-180.md), [190](bugs/transport-190.md), [191](bugs/transport-191.md), [200](bugs/transport-200.md), [220](bugs/transport-220.md) |
| verdict | [1](bugs/verdict-1.md), [2](bugs/verdict-2.md), [3](bugs/verdict-3.md), [4](bugs/verdict-4.md), [5](bugs/verdict-5.md), [6](bugs/verdict-6.md), [7](bugs/verdict-7.md), [8](bugs/verdict-8.md), [9](bugs/verdict-9.md), [10](bugs/verdict-10.md), [11](bugs/verdict-11.md), [12](bugs/verdict-12.md), [13](bugs/verdict-13.md), [14](bugs/verdict-14.md), [15](bugs/verdict-15.md), [16](bugs/verdict-16.md), [17](bugs/verdict-17.md), [18](bugs/verdict-18.md), [19](bugs/verdict-19.md), [20](bugs/verdict-20.md), [21](bugs/verdict-21.md), [22](bugs/verdict-22.md), [23](bugs/verdict-23.md), [24](bugs/verdict-24.md), [25](bugs/verdict-25.md), [26](bugs/verdict-26.md), [27](bugs/verdict-27.md), [28](bugs/verdict-28.md), [29](bugs/verdict-29.md), [30](bugs/verdict-30.md), [40](bugs/verdict-40.md), [50](bugs/verdict-50.md), [60](bugs/verdict-60.md), [70](bugs/verdict-70.md), [80](bugs/verdict-80.md), [81](bugs/verdict-81.md), [90](bugs/verdict-90.md), [91](bugs/verdict-91.md), [92](bugs/verdict-92.md), [93](bugs/verdict-93.md), [94](bugs/verdict-94.md), [100](bugs/verdict-100.md), [101](bugs/verdict-101.md), [102](bugs/verdict-102.md), [103](bugs/verdict-103.md), [110](bugs/verdict-110.md), [111](bugs/verdict-111.md), [120](bugs/verdict-120.md), [121](bugs/verdict-121.md), [130](bugs/verdict-130.md), [131](bugs/verdict-131.md), [140](bugs/verdict-140.md), [141](bugs/verdict-141.md), [160](bugs/verdict-160.md), [161](bugs/verdict-161.md), [162](bugs/verdict-162.md), [163](bugs/verdict-163.md), [170](bugs/verdict-170.md), [171](bugs/verdict-171.md), [172](bugs/verdict-172.md), [173](bugs/verdict-173.md), [180](bugs/verdict-180.md) |
| writes | [1](bugs/writes-1.md), [2](bugs/writes-2.md), [3](bugs/writes-3.md), [4](bugs/writes-4.md), [6](bugs/writes-6.md), [7](bugs/writes-7.md), [8](bugs/writes-8.md), [9](bugs/writes-9.md), [10](bugs/writes-10.md), [11](bugs/writes-11.md), [13](bugs/writes-13.md), [14](bugs/writes-14.md), [15](bugs/writes-15.md), [16](bugs/writes-16.md), [17](bugs/writes-17.md), [18](bugs/writes-18.md), [19](bugs/writes-19.md), [20](bugs/writes-20.md), [21](bugs/writes-21.md), [22](bugs/writes-22.md), [23](bugs/writes-23.md), [30](bugs/writes-30.md), [31](bugs/writes-31.md), [32](bugs/writes-32.md), [33](bugs/writes-33.md), [40](bugs/writes-40.md), [41](bugs/writes-41.md), [42](bugs/writes-42.md), [50](bugs/writes-50.md), [51](bugs/writes-51.md), [52](bugs/writes-52.md), [53](bugs/writes-53.md), [54](bugs/writes-54.md), [55](bugs/writes-55.md), [60](bugs/writes-60.md), [61](bugs/writes-61.md), [62](bugs/writes-62.md), [70](bugs/writes-70.md), [90](bugs/writes-90.md), [100](bugs/writes-100.md), [463](bugs/writes-463.md), [800](bugs/writes-800.md), [801](bugs/writes-801.md), [803](bugs/writes-803.md) |

These were fixed after `df229703`:

- [writes-804](bugs/writes-804.md): A write that had its votes before a `revoke` could be saved after it
- [handover-441](bugs/handover-441.md): Rot in an unsaved write opened a gap while two other members were away
- [reads-742](bugs/reads-742.md): If members could not take a proof from its reader, a fresh read could return an unsaved revision that the next did not
- [repair-702](bugs/repair-702.md): Each new term could restart a leaver's wait, so `leave` had no bound amid outages
- [stewards-340](bugs/stewards-340.md): Backups from before a change of council began a second history, and could replace the true one
- [protocol-479](bugs/protocol-479.md): An exported proof was called unanchored once its stewards had been replaced
- [protocol-490](bugs/protocol-490.md): With a genesis file from before a change of stewards, `verify` passed a proof whose bridge was altered
- [reads-2400](bugs/reads-2400.md): A busy cohort's fork could be read with no mark
- [writes-2401](bugs/writes-2401.md): `revoke` and a repeated `grant` could leave a proven write unsettled
- [marks](marks.md): the design behind reads-360 to reads-365, and behind every caveat
- [reads-360](bugs/reads-360.md): An unanchored delete took a folder off every list, with no mark
- [reads-361](bugs/reads-361.md): After peers restarted, an unanchored revision was read with exit code 0
- [reads-362](bugs/reads-362.md): `ls --blocks` passed a revision that `get` called unanchored
- [reads-363](bugs/reads-363.md): A gateway gave sound revisions the headers of unanchored ones
- [repair-364](bugs/repair-364.md): Proofs stayed marked as unanchored after they had got their bridges
- [reads-365](bugs/reads-365.md): A pruned revision was delivered with exit code 0
- [reads-366](bugs/reads-366.md): `log` listed revisions that the same client had pruned
- [writes-367](bugs/writes-367.md): A write that was saved too late for its stamp told its writer nothing
- [protocol-368](bugs/protocol-368.md): `verify` exited with 0 for a proof whose bridge was altered
- [repair-369](bugs/repair-369.md): A member that slept through a prune reported the pruned revisions as unanchored
- [verdict-370](bugs/verdict-370.md): After a large loss was mended, `findings` still called some revisions lost
- [outside-371](bugs/outside-371.md): A gateway's 500 showed the path of its home to anyone
- [outside-372](bugs/outside-372.md): `If-Match` with a tombstone's tag held alone, and failed in a list
- [store-380](bugs/store-380.md): The verdict was `ok` while members' disks read nothing
- [store-381](bugs/store-381.md): One unreadable sector got an honest peer evicted
- [store-382](bugs/store-382.md): Members whose disks hung kept their seats, and the verdict was `ok`
- [store-383](bugs/store-383.md): Rot that compaction found was mended with no finding
- [store-384](bugs/store-384.md): A mark that could not be read passed for none
- [verdict-385](bugs/verdict-385.md): The verdict was `ok` while seated members were known to serve nothing
- [handover-386](bugs/handover-386.md): One rotten bit in an unsaved write got a whole cohort written off
- [handover-387](bugs/handover-387.md): Short outages in turn ended in a false write-off
- [handover-440](bugs/handover-440.md): A proposal that was carried over bare made a short outage last
- [repair-388](bugs/repair-388.md): After orderly restarts, members reported as lost what former holders had
- [repair-1090](bugs/repair-1090.md): A power cut could take a copy that a former member had just completed
- [store-389](bugs/store-389.md): A record that was mended wrongly kept the store from opening, or was believed
- [store-390](bugs/store-390.md): After an upgrade, certificates filled stores and stopped stamps
- [store-391](bugs/store-391.md): Each restart let a full peer pass its limit by another 64 MiB
- [store-392](bugs/store-392.md): A last holder could not start on a read-only disk
- [archive-300](bugs/archive-300.md): In a gap, a losing `add` undid saved revisions, and two could both succeed
- [archive-301](bugs/archive-301.md): A folder was replaced without `--replace` on an answer that showed nothing
- [archive-302](bugs/archive-302.md): A slip in a path destroyed local files
- [archive-303](bugs/archive-303.md): A home that was not mounted read as an empty collection
- [archive-304](bugs/archive-304.md): `add` published what it should have left out or refused
- [archive-305](bugs/archive-305.md): A blocked pipe hung a node or a command, through SIGTERM
- [archive-306](bugs/archive-306.md): One failure ended a whole `restore`
- [archive-307](bugs/archive-307.md): `restore` misjudged whether a file was right already
- [archive-308](bugs/archive-308.md): A stall during an `add` spent the quota, or took minutes to fail
- [archive-309](bugs/archive-309.md): No home could be made on a disk without hard links
- [outside-170](bugs/outside-170.md): A peer behind NAT can announce a false address for a relay that works
- [transport-230](bugs/transport-230.md): A stream on a dead connection keeps a write from a live one for ten seconds
- [reads-400](bugs/reads-400.md): A read waits for a former member until its time is up
- [reads-401](bugs/reads-401.md): A read that runs out of time says that nobody serves the bytes
- [transport-400](bugs/transport-400.md): A node that is closed on a starved machine can panic in a dial
- [outside-400](bugs/outside-400.md): The test of adjacent releases fails one run in eight
- [outside-401](bugs/outside-401.md): The test of a copy from a lost term fails on a busy machine
- [outside-402](bugs/outside-402.md): Tests could hide a new fault
- [outside-373](bugs/outside-373.md): The reading room told the holder of a receipt to wait for its stamp
- [outside-374](bugs/outside-374.md): A preview joined lines that end in a carriage return
- [outside-375](bugs/outside-375.md): The reading room showed a prune as a deletion, or as a new revision
- [outside-376](bugs/outside-376.md): The reading room said that something was not there with no word of a gap
- [outside-377](bugs/outside-377.md): The filter did not find a path that it had just shown
- [outside-378](bugs/outside-378.md): Changed files were not compared if a link led to their folder
- [outside-379](bugs/outside-379.md): The reading room and the dashboard named wrong causes
- [archive-420](bugs/archive-420.md): `rclone` and `wget` joined two versions of a file
- [archive-421](bugs/archive-421.md): Adding `photos` emptied the mirror of `photos/2020`
- [archive-422](bugs/archive-422.md): A mirror kept old bytes under the new time
- [archive-423](bugs/archive-423.md): nginx took a cut listing for whole, and cached it for a year
- [archive-426](bugs/archive-426.md): Under another user agent, `rclone --http-url` still deleted files in an outage
- [archive-424](bugs/archive-424.md): A mirror lacked empty folders
- [stewards-428](bugs/stewards-428.md): `reseed -o` took a change of stewards out of the file that it replaced
- [stewards-429](bugs/stewards-429.md): `reseed` left a published genesis with no seeds
- [stewards-433](bugs/stewards-433.md): `reseed -o` published the former host name of a seed, and not the new one
- [archive-434](bugs/archive-434.md): `wget -c` failed on an unchanged `index.html`
- [reads-370](bugs/reads-370.md): One member made a pruned revision look lost
- [reads-371](bugs/reads-371.md): `ls --blocks` printed names that were never written
- [reads-461](bugs/reads-461.md): On a line of 1 or 2 Mbit/s, `ls --blocks` leaves out many names, and exits with 9
- [reads-462](bugs/reads-462.md): With a round trip of 1.2 s or more, reads are unconfirmed, or are refused as if nobody answered
- [reads-466](bugs/reads-466.md): During a long handover, a read of a deleted block is refused after 3 s, whatever `--timeout` says
- [reads-890](bugs/reads-890.md): With many cohorts, `ls --blocks` took three times as long
- [reads-891](bugs/reads-891.md): With the stewards down, deleted names added a whole timeout to `ls`, `add` and `put`
- [archive-892](bugs/archive-892.md): `put --timeout` over a deleted name said that no member had answered
- [transport-893](bugs/transport-893.md): With UDP dropped, a new client 0.7 s away got unconfirmed reads
- [transport-744](bugs/transport-744.md): Members went on naming a cache that lies
- [faults-31](bugs/faults-31.md): A large crowd was now and then slow just after some of its caches had died
- [reads-1500](bugs/reads-1500.md): In a small network, a crowd that nearly fills the caches' lines had most of its reads refused
- [transport-181](bugs/transport-181.md): When every line was full, caches added to the load
- [reads-894](bugs/reads-894.md): A read gave up on a cohort's leavers after one search that ran out of time
- [reads-460](bugs/reads-460.md): If a cohort's members all leave on slow lines, saved blocks cannot be read until the bytes have moved
- [reads-1030](bugs/reads-1030.md): Reads were still refused if the leavers were busy, or had left before the write-off time
- [repair-1031](bugs/repair-1031.md): The last newcomers to a cohort can report as lost what its leavers are still sending
- [transport-740](bugs/transport-740.md): Calls to one stalled cohort made a gateway refuse calls to sound cohorts
- [reads-741](bugs/reads-741.md): A fresh read could return a revision that the next fresh read did not
- [reads-450](bugs/reads-450.md): One unanchored delete made `ls --json` call every folder unanchored
- [reads-452](bugs/reads-452.md): A read by number could call a stamped revision unanchored
- [outside-453](bugs/outside-453.md): The dashboard showed the path of a gateway's home to anyone
- [outside-454](bugs/outside-454.md): The reading room called files missing if an absolute link led to their folder
- [archive-311](bugs/archive-311.md): `--exclude` dropped files that it did not name, and published some that it did
- [archive-312](bugs/archive-312.md): `put` emptied the list of folders, and `restore` dropped a path and a sticky bit
- [stewards-341](bugs/stewards-341.md): A vote that was never counted was reported as carried
- [stewards-342](bugs/stewards-342.md): An invitation that was reported and listed as cancelled still admitted
- [stewards-343](bugs/stewards-343.md): A peer's dashboard did not follow the council
- [stewards-344](bugs/stewards-344.md): A pruned collection stayed over its quota at former members
- [stewards-345](bugs/stewards-345.md): An outage or a split reopened a spent quota
- [stewards-346](bugs/stewards-346.md): A revoked writer saved writes after `revoke` had returned
- [stewards-347](bugs/stewards-347.md): An expired invitation admitted after a long outage
- [stewards-348](bugs/stewards-348.md): The 65th grant was refused as a malformed encoding
- [stewards-349](bugs/stewards-349.md): `nominate` counted on a newcomer that would not vote
- [stewards-350](bugs/stewards-350.md): One flipped bit in the version of `epochs` stopped a steward
- [stewards-351](bugs/stewards-351.md): A founding with IPv6 addresses never began
- [stewards-352](bugs/stewards-352.md): A missing steward was not named, and a read-only disk was blamed on the firewall
- [stewards-353](bugs/stewards-353.md): With two of seven stewards down, a third of the ledger's commands timed out
- [stewards-354](bugs/stewards-354.md): `--withdraw` called a carried motion withdrawn
- [archive-372](bugs/archive-372.md): A `put` that was interrupted during a gap exited with 1
- [repair-393](bugs/repair-393.md): A clash was never reported if the lost revision returned while the stewards were down
- [stewards-355](bugs/stewards-355.md): A second history with few epochs still displaced the true one, and was not named
- [stewards-356](bugs/stewards-356.md): A steward could not cancel its own invitation by its id
- [stewards-357](bugs/stewards-357.md): A folder in the place of `marks` could pass for the file
- [archive-320](bugs/archive-320.md): `move` exited with 0 while the old network still took writes
- [archive-321](bugs/archive-321.md): `move` exited with 0 on the word of restored peers
- [archive-322](bugs/archive-322.md): `move` missed a gap that opened between a block's log and its write
- [archive-324](bugs/archive-324.md): `move` counted copies whose bytes the new network had lost
- [archive-325](bugs/archive-325.md): `move` took restarted members of a written-off term for the newest
- [archive-326](bugs/archive-326.md): `move --accept-gap` left behind what peers that had just started held
- [archive-327](bugs/archive-327.md): `move` called sound revisions unanchored
- [archive-328](bugs/archive-328.md): `move` exited with 0 beside a minority of running stewards
- [outside-329](bugs/outside-329.md): Resuming `up` lifted a quota, and failed on a full disk
- [outside-330](bugs/outside-330.md): `up` never resumed once a steward's folder was lost
- [outside-323](bugs/outside-323.md): A copy of `up`'s folder wrote to the original network
- [outside-403](bugs/outside-403.md): The dashboard's test fails for what Chromium's own pages log
- [outside-404](bugs/outside-404.md): The test of a crash fails now and then under the race detector
- [stewards-540](bugs/stewards-540.md): `nominate` refused a newcomer that had been started a moment before
- [writes-63](bugs/writes-63.md): Two liars can keep a write from a member that has just moved far away
- [writes-71](bugs/writes-71.md): Two liars can spend a write's wait for a term on searches
- [archive-473](bugs/archive-473.md): `add` saves a partly unmounted tree as if its files had been deleted
- [reads-476](bugs/reads-476.md): A home of `7df0df12` that lost its `floors` before the upgrade does not miss them
- [archive-425](bugs/archive-425.md): `wget -r` leaves a listing in the place of a stored `index.html`
- [archive-601](bugs/archive-601.md): With `--reject`, `wget` skips files of a broken listing behind a caching proxy
- [archive-764](bugs/archive-764.md): `wget -r -c` takes an older listing of the same length for the newest
- [archive-1011](bugs/archive-1011.md): `wget -r` skips a subfolder that a stored page names as something else
- [archive-1013](bugs/archive-1013.md): `wget -r` cannot copy files with certain names
- [archive-435](bugs/archive-435.md): Two flags of `wget` name every copy `NAME?revision=N`
- [archive-436](bugs/archive-436.md): Adding `photos` empties the mirror of `photos/2020/june`
- [archive-602](bugs/archive-602.md): `wget -r` skipped files after a listing broke off
- [archive-603](bugs/archive-603.md): A mirror kept a change that had been undone
- [archive-604](bugs/archive-604.md): `wget -c` joined the files of two folders
- [reads-451](bugs/reads-451.md): A revision that an unanchored order has pruned can be absent with no mark
- [repair-474](bugs/repair-474.md): Three liars can hide a loss from members whose disks are full
- [store-580](bugs/store-580.md): A damaged mark at three members had a whole cohort written off
- [store-581](bugs/store-581.md): A note that was mended wrongly was believed
- [store-100](bugs/store-100.md): With no free inodes, compaction cannot free the files written since the index was last saved
- [store-113](bugs/store-113.md): A peer whose disk has no free byte cannot release its copies, so `leave` does not end
- [store-488](bugs/store-488.md): A store learns that it has no free inodes only when it needs one, so one write can exit with 6
- [store-484](bugs/store-484.md): Anyone's listings can push a large collection's names out of a member's 128 MiB, and one that was too large is refused until a restart
- [archive-520](bugs/archive-520.md): In an outage, `put` called sound input bad
- [handover-522](bugs/handover-522.md): A gap is written off while members that returned just in time are being merged
- [stewards-624](bugs/stewards-624.md): A removed inviter's invitation is called cancelled, and admits once that inviter returns
- [stewards-483](bugs/stewards-483.md): An expired invitation works again if three stewards of four set their clocks back
- [stewards-700](bugs/stewards-700.md): An expired invitation works again if every steward's clock is set back
- [stewards-472](bugs/stewards-472.md): If every steward is restored from a backup or excused with `--without` while no running peer holds a later epoch, the ledger forgets what was agreed since, and an epoch can be signed twice
- [stewards-475](bugs/stewards-475.md): A store that is restored from a backup goes unnoticed if all the stewards have lost their marks
- [stewards-1200](bugs/stewards-1200.md): One lying steward can have an invitation admit that expired while the stewards were off
- [stewards-844](bugs/stewards-844.md): If two stewards of four forget their votes in mid-block while the other two have different locks, the ledger stops
- [outside-1007](bugs/outside-1007.md): After a steward has been replaced, one taken port keeps `up` from resuming
- [stewards-491](bugs/stewards-491.md): Founders that are restored from before a change of council, and hear from nobody, begin a second ledger
- [stewards-900](bugs/stewards-900.md): One clock that is left ahead has valid invitations refused
- [stewards-901](bugs/stewards-901.md): A larger `--max-disk` does not end a full peer's wait where its invitation caps its capacity
- [stewards-467](bugs/stewards-467.md): A peer that is smaller than a seat takes one and drops it, for ever
- [outside-521](bugs/outside-521.md): The test of two short absences had two long ones
- [outside-523](bugs/outside-523.md): The check from outside forbade a mark that P48 demands
- [archive-620](bugs/archive-620.md): A stall during a second `move` wrote old revisions over the newest
- [stewards-621](bugs/stewards-621.md): `reseed -o` gave the home the stewards' addresses of the file that it replaced
- [outside-622](bugs/outside-622.md): `up` did not resume if a steward's successor lost its folder too
- [stewards-720](bugs/stewards-720.md): `findings` missed a second history until an intact steward restarted
- [outside-721](bugs/outside-721.md): After a rollback, `up` took a replaced steward whose port had moved for lost
- [stewards-821](bugs/stewards-821.md): Stewards whose disk had been unmounted said that they had no ledger
- [stewards-910](bugs/stewards-910.md): Running stewards whose disks came back as older copies began a second history
- [outside-822](bugs/outside-822.md): `up` did not resume if a steward had lost only its key
- [outside-913](bugs/outside-913.md): `up` did not resume if a steward could not start though its key was not known to be lost
- [outside-1070](bugs/outside-1070.md): `up` advised moving away the folder with the only key and ledger
- [outside-1071](bugs/outside-1071.md): `up` misjudged whether enough stewards could serve
- [outside-1072](bugs/outside-1072.md): Under `up`, a steward restored from before a replacement exited if the successor was lost
- [outside-724](bugs/outside-724.md): `up` did not resume if a replaced steward was lost just after `df229703` had moved its port
- [archive-960](bugs/archive-960.md): `move` overlooked a later term that only a far cohort knew of
- [stewards-963](bugs/stewards-963.md): Restored stewards took the level of an idle network back to 5
- [stewards-964](bugs/stewards-964.md): A node whose disk was unmounted saved a change of council to the bare mount point
- [stewards-961](bugs/stewards-961.md): A steward that had missed a change of council and its reversal could take a second history
- [protocol-962](bugs/protocol-962.md): With an old genesis file, `verify` passed a proof whose two bridges contradicted each other
- [stewards-722](bugs/stewards-722.md): Restored stewards forgot a cancellation or a carried motion, though the peers were running
- [stewards-840](bugs/stewards-840.md): A steward that only lagged reported two histories
- [stewards-841](bugs/stewards-841.md): A cancellation hurried a pending raise of the level
- [stewards-842](bugs/stewards-842.md): The advice on `--without` did not say that writes can stay stopped
- [stewards-843](bugs/stewards-843.md): A peer confirmed a lodged epoch before it had saved it
- [stewards-5000](bugs/stewards-5000.md): After a power cut, stewards waited for peers that only another's ledger named
- [stewards-660](bugs/stewards-660.md): Stewards that remember votes which nobody holds any more stop the ledger
- [reads-623](bugs/reads-623.md): An early backup of a home could not read its collection while the stewards were down
- [archive-431](bugs/archive-431.md): Each stalled reader of a list of folders holds a whole list in memory
- [archive-851](bugs/archive-851.md): A full gateway did not shed slow readers of long lists, or any over TLS
- [archive-921](bugs/archive-921.md): A full gateway cut off readers that were fast enough
- [archive-432](bugs/archive-432.md): In an outage a request for a chunk takes 70 s to fail
- [outside-605](bugs/outside-605.md): A copy of `up`'s folder started beside an older or suspended original
- [stewards-358](bugs/stewards-358.md): Founders that are wiped one at a time take a second history from one another
- [verdict-492](bugs/verdict-492.md): With silent stewards and a `--timeout` of up to 3 s, `status` and `findings` say that no peer answered, though none was asked
- [store-781](bugs/store-781.md): A peer reported a pruned revision as lost though its cohort knew of the prune
- [verdict-782](bugs/verdict-782.md): `where` missed a holder that had been back for under a minute
- [verdict-783](bugs/verdict-783.md): `loss` and `corruption` findings stayed open after the revision was mended or pruned
- [store-487](bugs/store-487.md): `leave` did not end on a store that cannot write
- [store-880](bugs/store-880.md): On a read-only home, `leave` gave wrong advice when it failed
- [store-881](bugs/store-881.md): A peer that had left exited with 1 if its stdout was on the failing disk
- [store-911](bugs/store-911.md): A peer that is started without its disk begins a new store
- [store-912](bugs/store-912.md): A peer does not wait for a disk that lay over another mount
- [repair-853](bugs/repair-853.md): Newcomers that fill their seats slowly report each other for omissions
- [store-850](bugs/store-850.md): A collection can pass its limit in one cohort by up to 4 MiB
- [store-941](bugs/store-941.md): After one failed sync a member could not hand its term over
- [store-942](bugs/store-942.md): After a failed sync a store did not serve revisions that it had synced
- [store-943](bugs/store-943.md): A disk that hung while its peer saved a route was never found hung
- [store-1050](bugs/store-1050.md): After a failed sync a repeated `add` succeeded for a revision that was only in memory
- [store-1051](bugs/store-1051.md): A disk whose syncs took 11 s was called hung
- [store-1052](bugs/store-1052.md): A repeated `add` took a revision for saved while its proof awaited its sync
- [store-1301](bugs/store-1301.md): The verdict was `ok` while restarted members and liars together stopped a cohort's writes
- [store-820](bugs/store-820.md): A disk that was mounted again cost its store the id, and a new store began in the bare mount point
- [store-944](bugs/store-944.md): A failed sync whose records cannot be read back keeps synced revisions from being served
- [store-1053](bugs/store-1053.md): A member cannot hand over a vote whose proof a failed sync has cut off
- [store-1300](bugs/store-1300.md): One flipped bit in a file of settings kept a peer from starting
- [verdict-489](bugs/verdict-489.md): `findings` goes on calling a mended revision lost if the one peer that alleged the loss has lost its seat
- [stewards-562](bugs/stewards-562.md): Two seconds of I/O errors made all stewards set a sound ledger aside
- [archive-640](bugs/archive-640.md): `restore` replaced a home's own files
- [archive-641](bugs/archive-641.md): Three slips in a path still destroyed data
- [archive-642](bugs/archive-642.md): With every peer dead, `restore` waited out each chunk
- [archive-643](bugs/archive-643.md): After `key` or a failed `register`, a home that was not mounted read as empty
- [store-626](bugs/store-626.md): With three slow disks in a cohort, writes failed while `status` mostly said `ok`
- [repair-541](bugs/repair-541.md): A peer that had moved was blamed for an omission while the stewards were stuck
- [stewards-661](bugs/stewards-661.md): After a power cut, one steward with an unreadable file stopped the ledger
- [verdict-662](bugs/verdict-662.md): With a short `--timeout`, `findings` passed off a few peers as the whole network
- [verdict-1100](bugs/verdict-1100.md): A cohort of newcomers that fill their seats slowly is called `damaged`
- [verdict-2300](bugs/verdict-2300.md): Losses reached the ledger while every peer ran
- [verdict-2301](bugs/verdict-2301.md): The verdict was `ok` while full members and liars together stopped a cohort's writes
- [verdict-2302](bugs/verdict-2302.md): The ledger did not confirm a loss that three members reported
- [verdict-1040](bugs/verdict-1040.md): A gateway said `ok` between two of its own writes that were both refused
- [reads-627](bugs/reads-627.md): A read that raced a put over a tombstone was refused at once
- [archive-628](bugs/archive-628.md): A `move` that mends a lost copy can leave the block on that old revision
- [archive-625](bugs/archive-625.md): `add` saved an unmounted disk as a deletion unless its mount point was bare and untouched
- [archive-760](bugs/archive-760.md): `put` published a home's secret key
- [archive-761](bugs/archive-761.md): On tmpfs, `add` refused a running gateway's home with exit code 1
- [archive-762](bugs/archive-762.md): A race to make a new home's key let its collection pass for empty
- [archive-1000](bugs/archive-1000.md): `add` saved a disk that was ejected during the upload as a deletion
- [archive-1001](bugs/archive-1001.md): `add` saved a disk's files as deleted if its mount point had become a link
- [archive-1002](bugs/archive-1002.md): A gateway's token was published through a link, stdin or `PUT`
- [archive-1003](bugs/archive-1003.md): The reading room kept its verdict when a receipt was replaced and chosen again
- [archive-1600](bugs/archive-1600.md): `gc` erased the chunks of a folder whose holders were only away
- [archive-1601](bugs/archive-1601.md): `restore` began a large file again
- [archive-1602](bugs/archive-1602.md): `add` published the draft of a killed restore
- [archive-1603](bugs/archive-1603.md): A file that vanished during `add` counted as bad input
- [archive-2001](bugs/archive-2001.md): A repeated import listed S3 versions that the old network had deleted
- [archive-2002](bugs/archive-2002.md): `orders` and `cancel` missed the orders on some S3 objects
- [archive-2003](bugs/archive-2003.md): A null version that `cancel` brought back could be read as null, but not deleted so
- [archive-2004](bugs/archive-2004.md): An output could replace the genesis or the layout of a local network
- [archive-920](bugs/archive-920.md): `add` misses an unmounted disk behind a marker file if no record tells of it
- [archive-1014](bugs/archive-1014.md): On exFAT, `add` takes a folder whose files were moved out for an unmounted disk
- [archive-765](bugs/archive-765.md): `restore` can replace the files of a home whose key is not in sight
- [archive-766](bugs/archive-766.md): On an overlay over tmpfs, `add` misses another user's mapping
- [archive-313](bugs/archive-313.md): The added folder's own permissions and time are not kept
- [archive-1017](bugs/archive-1017.md): `add` went on if the top of a tree had lost its entries and the record of mounts could not be read
- [archive-1012](bugs/archive-1012.md): `wget -r` saved `a%20b` as `a b`, over the file of that name
- [client-1018](bugs/client-1018.md): `IfUnwritten` without `IfAbsent` wrote with no condition
- [archive-1010](bugs/archive-1010.md): After a write-off, the 412 for `If-Match: *` or a list of tags lacked the gap
- [archive-1004](bugs/archive-1004.md): `Archive.Open` with `NoBytes` called a sound folder no folder
- [archive-1005](bugs/archive-1005.md): `Folder.Read` panicked on a reversed range with extreme offsets
- [client-1006](bugs/client-1006.md): `Dial` panicked without a genesis
- [archive-1008](bugs/archive-1008.md): A repeated `move` counted a deletion that awaited its sync
- [archive-767](bugs/archive-767.md): `add` saved a disk that was unmounted during the upload as a deletion
- [archive-768](bugs/archive-768.md): An `add` under a free name overlooked two kinds of rival
- [archive-769](bugs/archive-769.md): After a write-off, `If-Match: *` and lists of tags still got 503
- [archive-870](bugs/archive-870.md): `add` took an old subfolder with other files in it for an unmounted disk
- [archive-871](bugs/archive-871.md): A record of mount points outlived `add --replace` of a plain copy
- [archive-872](bugs/archive-872.md): At a spent quota, `add` of an unchanged disk exited with 2
- [archive-771](bugs/archive-771.md): `add` could report a conflict after it had taken effect
- [archive-772](bugs/archive-772.md): `Archive.Folders` did not doubt a forked or unanchored list
- [stewards-629](bugs/stewards-629.md): A steward whose log of consensus could not be read spun, and ignored SIGTERM
- [archive-2000](bugs/archive-2000.md): At the quota, S3 could not abort an upload, or delete some of a key's versions and keep others
- [archive-3100](bugs/archive-3100.md): A move that brought a part of the list of folders left it without its gap
