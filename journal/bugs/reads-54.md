# reads-54: A reader of a long log was cut off for an earlier reader's time

Status: fixed. It came with the fix of [reads-52](reads-52.md).

**Found by.** An attack on that fix, on the real programs.

**How it showed.** Readers at 1.6 Mbit/s overlapped on a log of 7 MB. When a larger log needed the room, one that had begun five seconds before was cut off. That broke P82.

**Cause.** The time for which a shared copy may be held was set once, for its first reader.

**Fix.** Each reader that keeps the pace of 1 Mbit/s extends it. The trial's script was not run again.

**Cost.** Readers who keep coming can hold the room for long logs for as long as they do, and other long logs are refused meanwhile.

**Test.** `TestALateReaderOfALogIsNotCutOffForAnEarlierOnesTime` in `internal/app/gateway`.
