# repair-1031: The last newcomers to a cohort can report as lost what its leavers are still sending

Status: open.

**Found by.** An independent record of calls, and the search for the cause of [reads-1030](reads-1030.md), both on the real programs.

**How it showed.** In `disks/10`, seven peers on slow lines leave one after another. In both runs that were examined, the last two successors each reported over 60 revisions of 81 as lost, while the other five were fetching them from the leavers. `findings` listed those as losses that two peers report, and the verdict was `degraded`. In two further runs, 51 and 54 blocks had such a finding 23 s after the last seat had moved. They ended one by one, and 25 and 33 were left after two minutes. With no limit on bandwidth there was none. That breaks P76. Nothing was lost, and nothing reached the ledger. More than f such members would presumably make the verdict `damaged`; that was not seen.

**Cause.** A member fetches from the present members, and from the former ones whose lists its own handover has begun to merge (`Pull.Merge`). A handover needs only t members. By then five were quick successors, so the last two newcomers met no leaver, and asked none. A build that logged each merge showed this: those two reported the losses, and the five that had met leavers reported none.

By reading, there is a second way to the same report. Only present members are asked what they hold, so a busy leaver counts as pleading and never as vouching, and puts the report off for only four handovers' waits.

**Fix.** None has been built. A download could also ask the other members of the terms that it took over from, or those whom its fellows name. But most of those lost their seats by dying, and each could cost a download a timeout and delay the report of a true loss, so the change needs measuring.

**Cost.** None.

**Test.** `TestANewcomerAsksALeaverThatItsHandoverDidNotMeet` in `internal/protocol/repair`.
