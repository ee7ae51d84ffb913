# One verdict, and true causes

## What ships

- `status`, the dashboard and a gateway's metrics show one verdict, `ok`, `degraded` or `damaged`, with reasons in sentences. [`survey.Judge`](../internal/protocol/client/survey/verdict.go) makes it from a survey's figures, and does nothing else.
- A reported loss or omission is damage only if [the survey's own read of it fails](#reports-are-leads).
- A gateway whose own last write has just failed does not call the network `ok`.
- A call that fails says whether the caller's own line, the stewards or the cohort is the cause.
- `where` on a folder checks every chunk, and names the files that are lost or short of copies. [How it checks them](holding.md) has changed since the figures below.
- No walk of a folder goes beyond what its manifest admits to, folders and links included.

## The problem

At 753a175 the dashboard had a judgement of its own, `status` had none, and both counted only what the surviving peers knew of. We killed 17 of 24 peers under a folder of 533 files. After 45 s `status` said "repair backlog none".
With two of four stewards killed, `status` was clean, and a write failed with "too few members of the cohort are working". `where` looked at a folder's manifest alone.

All figures below are measured, on one machine with local timing, in one run each.

## Who sits where

| option | what happens |
|---|---|
| Peers say which seats they have, as before | A cohort whose members are all dead vanishes from the survey. One liar can claim any seat, and turn "out of reach" into "short". |
| Wait for the ledger to unseat the silent | That takes 8 s locally and ten minutes with public timing, and longer if over half of the peers are silent. |
| **Stewards list each peer's seats** | The survey knows whom it has not heard. With 17 of 24 peers paused, the very next `status` said `damaged`, in 3.0 s. |

A cohort is out of reach once t members are silent, since those could be all that saved some write. With three or four silent it cannot write, which is `degraded`.

## A busy network is not a sick one

Members are asked at slightly different moments, so under writes their counts always differ. We ran `status` 65 times each way, alternately, while 32 writers saved about 800 blocks a second.

| option | `ok` |
|---|---|
| Any shortfall is `degraded` | 15 of 65 |
| Allow some shortfall | Not built: a small allowance hides a small loss, and no size is right for every load. |
| **Ask those who seem behind again, half a second later** | 65 of 65 |

The first option is the shipped code without its call to `lookAgain`.

## Reports are leads

Peers report omissions and losses when timers run out. Three bugs came of that: [repair-1031](bugs/repair-1031.md), [verdict-1100](bugs/verdict-1100.md) and [verdict-2300](bugs/verdict-2300.md). In each, slow leavers had every byte.

| option | what happens |
|---|---|
| Longer timers, or ones that go by size | Not built. Some line is slower than any guess. |
| Read every reported loss whole, one at a time, until one fails (`2c339598`) | With over 1,024 it read none, and believed them. It called a read failed that had run out of time, met a busy holder, or was of a pruned revision, and in a glance one whose cohort was outside the sample. Beside the slow leavers of verdict-2300, `status` took 1.5 to 34 s and said `damaged`. |
| Use the client's own read | Not built. It runs one read at a time on a link, and its refusal does not tell a busy holder from none. |
| Samples alone | Not built. Members that give samples and refuse readers would pass. |
| **A sample and then one piece, of up to 16 revisions drawn at random** | Chosen. Beside the same leavers, and with the fix of that bug, `status` took 1.1 to 5.4 s and said `degraded`. |

A read has three outcomes. It is *served* if a true piece comes, or if more than f members say that the revision is pruned. It is *undecided* if a holder gives a true sample and is too busy for the piece, if more than f members or more than f leavers are busy, slow or still taking over, or if some have not had 3 s when the time runs out. Otherwise it has *failed*.
So a silent peer fails a read, and so do up to f that plead busy without a sample. If they did not, one liar could keep any loss from the verdict. The price is that a lone holder which is too busy even for a sample is out of reach, as it is for a reader.

Eight of the ledger's losses are read while the peers are being asked, since one slow peer can use up the dashboard's 8 s. Unless one has failed, eight more follow. Those that members still report come first then, because the ledger lags up to half an hour behind repair.

What a signed charter or epoch shows needs no read: a gap, or two histories. Nor does the silence of t members, which the survey has met itself. A loss that the ledger only counts cannot be read, so it is `degraded` until members name some of it.

## No old verdicts

The dashboard used to survey in the background, and show the last result: up to a minute old with public timing. Now each visit or scrape waits for a survey that began after it did, and all who wait together share one.
The price is a slow page while peers are silent, and up to a survey a second for a crowd. The sample of a large network used to be looked up one cohort after another, which would not have fitted in a scrape, so the stewards are now asked for all of it at once.
Peers do not export the verdict, because 40,000 scraped peers would each survey the network.

## Naming the cause

A failed call has seen only its cohort, and "no member has an open term" looks the same whether the members or the stewards are at fault.

| option | why not |
|---|---|
| Members say that they have no lease | They cannot say whose fault that is, and it does not help when nobody answers. |
| Probe after the failure | The call would outlast its deadline. |
| Probe during every slow call | A slow network would send all its readers to the stewards. |
| **Probe at the failure, or just before the deadline** | Chosen. Calls that fail on one cohort together share a probe. |

## Folders

Having all seven members send every chunk would cost seven times the folder. So they send proofs, and say whether they hold the bytes; if f or fewer say so, they must send them.
`where` took 0.3 s for 1,502 blocks. After the kill above it named 42 lost files and listings, and `restore` then could not have 42. With the 17 peers paused instead, it took 23 s.

Fifteen listings that each name the next twice made `restore` write 49,150 folders and links in 24 s, under a manifest of no files. Manifests [now](../docs/spec/folders.md) count those too.
An honest tree in version 1 can repeat a listing as well, if its times are all alike, and an attacker can still write version 1. So such a folder is counted first, reading each distinct listing once, and refused
if it has over 10,000 more folders and links than its files and distinct listings account for. That refuses the fifteen listings in 0.05 s, with nothing written. `--max-folders` overrides it. The price is that an old folder's listings are read twice.

## What is still weak

- A write-off keeps a network `damaged`, even once every block has been written again, until the stewards vote to [acknowledge it](gaps.md#when-to-stop-looking).
- A writer can make a network `degraded` with a proof that it has held back, until the owner prunes it. It [can no longer](certificates.md) make one `damaged`.
- One silent member makes a network `degraded`, so a large one of volunteers will seldom be `ok`. One liar can do the same. There, alert on `damaged` and read the reasons.
- A manifest in the present format may admit to any number of folders, as it always could to any number of files. `ls` shows both before anything is restored.
- Bytes that have rotted on every disk are not known until something reads them, and `where` reads only those of a folder's chunks that are compressed, from one member. We flipped a byte in all seven copies of one: all looked well until a `restore`, and about 7 s after that the verdict was `damaged`.
  It stayed so after `add --resend`, which saves the same bytes as a new revision and leaves the old one lost.
- A ledger that is stuck while nothing is due shows only after up to two leases. For that, even an idle ledger now makes a block once in a lease.

## Losses that only a vote ends

A loss may end only on the word of members who know which revision it was. The ledger is bounded, so beyond 1,024 it keeps no reference, and only the members' proofs still name the revision.
If those proofs are damaged too, take two runs that differ only in which revision was lost, and in both of which the same one is written back. The ledger and the members are then the same in both, and the loss has ended in just one. So no rule can end it.
Such a loss now keeps the verdict only `degraded`, since no read of it can fail. The other cases in [that limit](../docs/limits.md) are not of that sort. They could end without a vote, but only by new rules of the ledger, and so at a new level.

## Wrong guesses

We meant to call the ledger stuck when its time fell behind the caller's clock. An idle ledger made no blocks, so its time was always behind, and the caller's clock may be the wrong one.
At first the cause replaced the error's own words, so that nothing in it would blame the cohort. `TestStewardsAreNotOnThePath` caught that this also dropped what a read had found, such as a tombstone. The cause is now added to them.
We also meant to count a loss by how many peers had ever reported it. Then one liar could have reopened a loss that six honest peers had seen put right.
And at first any f + 1 peers could report a loss, though f bounds the liars in a cohort and not in the network. So three liars anywhere made it `damaged`. Only the members of the block's cohort count now.
We took a survey for one moment, but it asks the stewards first and the peers later. A term that opened with a gap between the two looked healthy to both, and a total loss was `ok` for half a second. Members now show their gaps as well.
