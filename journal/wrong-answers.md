# Ending the wrong answers

**The problem.** Of the 78 known issues of `7748687b`, 31 could lose data or answer wrongly by default, and seven more such bugs were not listed. Mending them one by one had made new bugs about as fast as it closed them.
One habit lay behind most: where the program could not know, it guessed and reported success.

**The decision.** A clear refusal is better than a guess. The other option was to go on sparing every sound case, which is how earlier fixes came to be undone.

| kind | what ends it | what is left |
|---|---|---|
| `add` guesses what is safe | [One rule](mounts.md) for every folder and the top, with `--remove` and `--ignore`. Members [keep a `put` from replacing a folder](replacing.md). | A folder of which gaps hide every trace. |
| Copies are made by guessing | [`restore --sync`](restoring.md), and a revision as [one tar or zip file](mirrors.md) | `rclone`, `curl -C` and `wget -c` make no exact copy. |
| "Could not check" comes out as yes | [One value for all marks](caveats.md), and one test over the ways out | `where` keeps a tally of its own. It exits with 0, and shows neither a fork nor an unanchored proof. |
| An unfinished write is taken for decided | [Readers](settling.md), [`revoke` and `grant`](revocation.md) and handovers settle it. | |
| A store outlives its disk's faults | The peer [starts anew](starting-anew.md). | |
| Timers decide that data is damaged | [A read must fail](verdict.md), and members ask for a sample before they report a loss. | The ledger does not keep every loss by name. A liar with the only copy can put a report off for a day. |
| Stewards take silence for proof | [Two quorums of peers](one-history.md) | `lodge.go` stays, since a heartbeat does not show what a peer has saved. `register` and `grant` do not wait for the peers. |
| The old network writes after a `move` | [A signed freeze](freezing.md) | The simulator does not play it. |
| No copy is made without stewards | [Spare copies](spare-copies.md) | They need room, and heal no gap. |
| An erasure rests on a listing | [Rosters](freeing-space.md), and a refusal where there is none | |
| An import puts versions out of order | [It only appends](export.md). | A revision that was passed over can never be put in its place. |

## The independent checks

All were made by models that had not written the code.

- [A record of calls](outside-check.md) found no loss and no wrong answer. It ran at `8a94a136`, before the fixes below.
- [The changed tests and promises](gone-tests.md) were judged one by one. Restoring one old test showed [archive-3100](bugs/archive-3100.md).
- **An attempt with other inputs succeeded** against `add`, the guard for secrets and tar files: archive-3200 to archive-3206. It failed against `restore`, the caveats, `gc`, S3's versions and `freeze`.
  The fixes have had no second attempt, so the first two kinds are not done. A key in capitals, or beyond a file's first 256 bytes, still passes the guard.
- A review showed that the first fix of [stewards-844](bugs/stewards-844.md) was unsafe with one liar ([stewards-3306](bugs/stewards-3306.md)).

## The last checks, of `94d1d102`

**It has not passed the whole of CI.** The machine's host kept 20 to 35% of the processors' time. Of the seven jobs that judge real packets, five failed in one try and the first failed again in a second; two of them called their own runs void.
All seven had passed on `f0a74dfb` while the host kept none.

| check | result |
|---|---|
| 10,000 seeds from 61100000 | no violation |
| spin, the planted bugs, the S3 suite, `client`, the web tests, and the other packages without a network | passed on `f0a74dfb` |
| `e2e/outside` on `f0a74dfb` | Two failed. One showed that a clearance was not remembered as a permit, which is fixed. In `TestACancelledInvitationAdmitsNobody` each signature of the stewards took two seconds, which looks like a stalled disk. |
| `cmd/lanternpost`, starved | Four failed. One page showed a token, which `add` now refuses; that test is mended. Two met unconfirmed reads. In `TestEveryStateShowsThroughEveryWayOut/forked`, a list that was marked as not fresh lacked a folder; we did not trace it. |
| most jobs under the race detector, starved | No race. `TestStewardIsReplacedWhileTheNetworkRuns` and `TestSavedBlocksSurviveAStopAndAKillOfEveryProcess` failed, the second with every cohort incomplete for minutes. Each passed once alone. **Neither is traced.** |
| never run on this work | the loopback scenarios, `world`, most of `e2e/household`, the long tests of `internal/lab/run`, and `packaging/vet` |
| four scenes of the record, with a new seed | No loss. **One rule broke:** with the stewards down and five holders of a block dead, `status` said `degraded` four times, and `damaged` only once a sixth had died. The harness may have counted a peer that had lost its seat; we did not trace it. |

## What it has cost

We expected less code, and there is more: most kinds took a new message or a new search. A large guarded `put` takes one more round trip, which has not been timed.
`add` has now been mended more than three times in one mechanism, the test for an emptied folder. If another input gets past it, it should give way to a plain bound on the share of files that may go without a flag.
