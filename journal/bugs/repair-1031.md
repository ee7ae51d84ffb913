# repair-1031: The last newcomers to a cohort can report as lost what its leavers are still sending

Status: fixed.

**Found by.** An independent record of calls, and the search for the cause of [reads-1030](reads-1030.md), both on the real programs.

**How it showed.** In `disks/10`, seven peers on slow lines leave one after another. In both runs that were examined, the last two successors each reported over 60 revisions of 81 as lost, while the other five were fetching them from the leavers. `findings` listed those as losses that two peers report, and the verdict was `degraded`. In two further runs, 51 and 54 blocks had such a finding 23 s after the last seat had moved. They ended one by one, and 25 and 33 were left after two minutes. With no limit on bandwidth there was none. That breaks P76. Nothing was lost, and nothing reached the ledger. More than f such members would presumably make the verdict `damaged`; that was not seen.

**Cause.** A member fetches from the present members, and from the former ones whose lists its own handover has begun to merge (`Pull.Merge`). A handover needs only t members. By then five were quick successors, so the last two newcomers met no leaver, and asked none. A build that logged each merge showed this: those two reported the losses, and the five that had met leavers reported none.

There was a second way to the same report. Only present members were asked what they hold, so a busy leaver counted as pleading and never as vouching, and put the report off for only four handovers' waits.

**Fix.** Once a revision has been missed for a quarter of its wait, the member lists the cohort's leavers: those that it knows, and those that more than f members name. It asks the ones that it has not met about the late revisions of the page, and keeps as former holders those that claim any or are busy. If one is new, the page's reports wait for the next sweep. A download that misses nothing asks nobody more.

Busy former holders are now asked what they hold, and more than f of them vouch as more than f members do. The two are counted apart, so that a liar who has left does not add to those who sit.

**What failed first.** The first build asked only the leavers that the member knew itself, and kept all that answered. On the real programs the last newcomer still reported 42 losses, after about a minute: it knew one leaver, which was busy and could only plead. And leavers that held nothing were asked for a lost revision for ever, which `TestARevisionWithNoCopyIsReportedLostUntilOneTurnsUp` caught.

**Cost.** While revisions are late, a seat's fetching can stand still for two timeouts of 3 s, twice in a handover's wait, if members and leavers are silent. A report can come that much later, or one sweep later if a leaver has just been found. An unmet leaver that is busy for ever makes the wait four times as long, as a met one did. More than f leavers that claim the bytes and are busy for ever put the report off for a day, as more than f members can, even if they sat in different terms.

**What was left.** If at most f leavers had the bytes, and were too busy to send them for four waits, the loss was still reported. That is [verdict-2300](verdict-2300.md). The verdict in the first case could also be `damaged` with no loss open, which is [verdict-1100](verdict-1100.md).

**Test.** `TestANewcomerAsksALeaverThatItsHandoverDidNotMeet`, `TestALeaverThatIsFoundLateIsTriedBeforeALossIsReported`, `TestBusyLeaversPutOffAReportForLongOnlyIfMoreThanFVouchOrOneShowsTheBytes` and `TestAnUnmetLeaverThatIsDeadOrLiesDoesNotHideALoss` in `internal/protocol/peer/repair`.

**Seen since.** In one independent run the leavers were paused for 90 s. About 54 s after they had resumed, a third newcomer reported 11 losses, which reached the ledger while all 14 peers ran. That is [verdict-2300](verdict-2300.md) too.
