# reads-1030: Reads were still refused if the leavers were busy, or had left before the write-off time

Status: fixed.

**Found by.** A rerun of the first cases of all listed bugs, and an independent test of the core.

**How it showed.** `disks/10`, the case of [reads-460](reads-460.md), failed four runs of four on a busy machine. One to three reads of five exited with 4, "is proven, but nobody serves its bytes", though the leavers ran and had every byte. That breaks P19.

**Cause.** There were two, both as old as the fix of reads-460. The later fix of [reads-894](reads-894.md) is not to blame.

- A member named a leaver only for the write-off time, which is 25 s with the local timers and a week with the public ones. Moving the seat took many minutes. In a traced read just after the last seat had moved, only two leavers were still named. Half a minute later none was, though five members were still fetching from them. Every read of a block that had not moved was then refused in under two seconds. So the case passed only if its reads were quick.
- Repair fills the leavers' uplinks, so they refuse pieces as busy for seconds on end. A read saw the members say the same in every round, and gave up after about two seconds of that, whatever its timeout. It also took a busy answer to its search for a denial.

**Fix.** A member that is still fetching a revision names its latest leavers however long ago they left. It adds the former holders that its store has noted, so a restart does not empty the list. The verdicts of `where` stay as they were, since such a member already makes a block unknown.

A read goes on while a leaver says that it has the bytes and has not let the read down, as it does for a member. A busy answer to a search counts as a late one.

**Cost.** A leaver that lies, and is busy for ever, can put off a refusal until the read's timeout. While members are fetching, reads and `where` may ask leavers that are long dead, and `where` lists them as unheard. It takes three upgraded members to help.

**What is left.** A member that has reported the revision as lost again names only those who left within the write-off time. If five members of seven have done so, the read is refused. Two did so in the case, through [repair-1031](repair-1031.md), which has been fixed since. Since [verdict-2300](verdict-2300.md) it also names those that have lately shown it a sample.

**Test.** `TestAMemberNamesThoseWhoHaveLeftForAsLongAsItIsFetching` in `internal/protocol/peer/repair`; `TestAReadBearsWithLeaversThatAreBusy` in `internal/protocol/client/quorum`.
