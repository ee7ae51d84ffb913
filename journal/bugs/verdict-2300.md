# verdict-2300: Losses reached the ledger while every peer ran

Status: fixed.

**Found by.** An independent run after [repair-1031](repair-1031.md), in which 11 did. We repeated it on the real programs with the local timers: seven peers with 80 MiB and `--max-bandwidth 150KB` leave a cohort to seven newcomers, are paused for 90 s, and resume. A build logged what each holder had said of each page.

**How it showed.** The ledger had no loss at the last look before the leavers resumed, and 16 at the first look after. Newcomers went on making new reports, and two minutes later it had 19, while all 14 peers ran and the bytes were moving. The verdict was `damaged` at each of five looks.

**Cause.** A report followed from a timer, and from what the last download happened to hear. The log showed four ways in which that went wrong.

- The time in which the leavers were silent counted toward the longer wait that a busy holder earns. So the first sweep in which they pleaded busy reported at once, after 62 and 64 s against a wait of 48.
- Four of the six newcomers that had logged by then knew only two or three leavers, and it takes more than f claims to put a report off for long.
- Claims are asked for by a request of repair, which a full uplink refuses or delays like the bytes. Over half of the leavers' claims never came, and a leaver that was only late had no excuse at all.
- A holder that times out is asked no more for the rest of its page. Pages took 6 to 25 s, so a report could rest on a silence that had ended.

Reports that were made during the pause were right, and stand until the bytes come. So it took only one more to confirm a loss. And a member that has reported a loss stopped naming those who had left over a write-off time ago, so that readers no longer found them.

**Fix.** Before it reports, a member asks everybody who has not denied the revision for a sample. That passes a full uplink as a reader's request does, and nobody can give one without the bytes, so one holder's is enough. The wait then begins again, for up to a day. While a report stands, a member also names each leaver that has lately given it a sample.

In one run with the fix, the last report was made as the leavers resumed, and none in the 130 s that followed. The verdict was `degraded` at each of 16 looks.

We did not make a sample withdraw a report. A holder that never sends the bytes could then end each report and begin another day. So what is reported during an outage can still reach the ledger, and stays in `findings` until the bytes have moved.

**Cost.** One question to each holder for each revision whose wait runs out, and 3 s for each page if one is dead. A liar that keeps the only copy, gives samples and withholds the rest puts the report off for a day, where it could for an hour.

**Test.** `TestALeaverThatHasResumedGetsNoLossReportedForItsPause`, `TestALeaverThatShowsTheBytesPutsOffAReportForADayAndNoLonger` and `TestAMemberThatHasReportedALossNamesALeaverOnlyWhileItShowsTheBytes` in `internal/protocol/peer/repair/fetch`.
