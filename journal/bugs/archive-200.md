# archive-200: An outage during `rclone sync` makes it delete files from the mirror

Status: open. It is what [archive-173](archive-173.md) has left. No fix was coded, since none in the gateway can be whole.

**Found by.** The tester who attacked that fix, on the real programs.

**How it showed.** All the peers were paused for 14 s while `rclone sync` checked 3,000 files. It exited with 0, and had deleted eight of them from the mirror. Nothing in the network was lost, and every answer of the gateway was true.

**Cause.** `rclone` 1.60 takes a file whose HEAD fails to be absent. The gateway reads the folder's manifest for each HEAD, and gives 503 if that is refused.

**Fix.** None. The gateway could answer from the manifest that it saw last. But it would then give a revision that no member has just shown, perhaps older than one that it has served since, and a gateway that has restarted or is itself cut off could still not answer. The cure belongs in `rclone`.

**Cost.** None.

**Test.** `TestAFileThatWasJustListedHasAHeadDuringAnOutage` in `e2e/outside`, with `-long`, is marked.

**Meanwhile.** If the network or the gateway fails while `rclone` runs, `rclone copy` can leave files out and `rclone sync` can delete them from your mirror, with exit code 0; mirror with `lanternpost restore`, or use `rclone copy` and check the result with `lanternpost verify`.
