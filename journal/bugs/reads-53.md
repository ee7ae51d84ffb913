# reads-53: Logs of one silent cohort held up every other log of a gateway

Status: fixed. It came with the fix of [reads-52](reads-52.md).

**Found by.** An attack on that fix, on the real programs.

**How it showed.** While one cohort was paused, 33 readers asked for logs of its blocks. The log of a block in a healthy cohort then took 41 s, and 11 s under `--timeout 3s`. That broke P82.

**Cause.** Every log took one of eight turns before it had fetched anything, and the timeout began only with its turn.

**Fix.** A log takes a turn only once it has proved to be longer than a page. The timeout covers all its waits.

**Cost.** A long log that gets no turn within ten seconds is refused. Short logs no longer wait for each other, so 600 at once took a gateway to about 450 MB, where they had taken 112. The package `client` has one more call, `LogWith`.

**Test.** `TestLogsOfSilentCohortsDoNotHoldUpOthers` in `internal/app/gateway`, which needs the new code, and the end of `TestALongLogIsNotCutOffWhileItsPagesKeepComing` in `client`. In the trial's own case the healthy log now took 0.01 s.
