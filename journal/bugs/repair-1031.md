# repair-1031: The last newcomers to a cohort can report as lost what its leavers are still sending

Status: open.

**Found by.** The search for the cause of [reads-1030](reads-1030.md), on the real programs.

**How it showed.** In `disks/10`, seven peers on slow lines leave one after another. In both runs that were examined, the last two successors each reported over 60 revisions of 81 as lost, while the other five were fetching them from the leavers. `findings` listed those as losses that two peers report, and the verdict was `degraded`. Nothing was lost. More than f such members would presumably make the verdict `damaged`; that was not seen.

**Cause.** A member fetches from the present members, and from the former ones whose lists its own handover has begun to merge (`Pull.Merge`). A handover needs only t members. By then five were quick successors, so the last two newcomers met no leaver, and asked none.

**Fix.** None has been built. A download could also ask the other members of the terms that it took over from, or those whom its fellows name. But most of those lost their seats by dying, and each would cost every download a timeout, so the change needs measuring.

**Cost.** None.

**Test.** `TestANewcomerAsksALeaverThatItsHandoverDidNotMeet` in `internal/protocol/repair`.
