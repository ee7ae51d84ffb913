# reads-460: If a cohort's members all leave on slow lines, saved blocks cannot be read until the bytes have moved

Status: fixed. Listed as `disks/10`.

**Found by.** An independent test of disks and leavers, on the real programs.

**How it showed.** Seven peers with 150 kB/s each left. Four reads of five then exited with 4, though all seven still ran and had every byte. That breaks P19. Nothing was lost.

**Cause.** The ledger's `canSpare` counts a newcomer as settled after a fixed time, whatever it holds. Readers did not turn to former holders.

**Fix.** If a round does not bring the bytes, and more than f members say that they lack them, the reader asks those members who has left, with the request that `where` uses. It fetches from the leavers that more than f name. A member now names them while it is still fetching, too. No message is new. Older members name nobody until they give up, so it takes three upgraded members to help. This fix was not enough for the case: see [reads-1030](reads-1030.md).

**Cost.** The refusal of a lost revision takes two more round trips, or about half a second more if leavers are silent. A member names only its cohort's latest leavers.

**Test.** `TestABlockIsReadWhileOnlyItsLeaversHaveTheBytes` and `TestALargeBlockComesFromItsLeaversWhateverLiarsName` in `internal/protocol/client/quorum`; `TestAMemberThatIsStillFetchingNamesThoseWhoHaveLeft` in `internal/protocol/peer/repair`.
