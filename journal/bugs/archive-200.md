# archive-200: An outage during `rclone sync` makes it delete files from the mirror

Status: fixed. It is what [archive-173](archive-173.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** All the peers were paused for 14 s while `rclone sync` checked 3,000 files. It exited with 0, and had deleted eight of them from the mirror. Nothing in the network was lost, and every answer of the gateway was true.

**Cause.** `rclone` 1.60 takes a file whose HEAD fails to be absent. The gateway reads the folder's manifest for each HEAD, and gives 503 if that is refused.

**Fix.** The gateway serves [WebDAV](../mirrors.md), which needs no HEAD, and refuses HTML listings to `rclone`. Before that, these answers to a HEAD were tried on `rclone` 1.60.1, from a stand-in for the gateway:

| answer | what `rclone sync` did |
|---|---|
| 401, 403, 408, 423, 429, 500, 502, 503, 504 or 509, each with `Retry-After` | It asked once, deleted the file, and exited with 0. |
| a closed or reset connection, a redirect to the same path or to a folder, or a stream of 102s | It deleted the file, and exited with 0. |
| none until the outage is over | It kept the file if the wait was shorter than its own `--timeout`, which is five minutes by default. Otherwise it deleted the file, and exited with 0. |
| 202, with no length or time | It kept the file, and failed at the GET. But with `--update` or `--size-only` it kept an outdated copy, and exited with 0. It also calls a request successful for a file that may not exist. |

Waiting was then tried on the real programs, with 3,000 files and all peers paused for 25 s. With the defaults, 16 files were deleted. With `--timeout 4m` for the gateway, none was. That was not made the default: it only moves the limit, does nothing for a gateway that restarts, and has each request hold one of the gateway's connections for minutes.

Of `rclone`'s own options, `--max-delete 0` kept the file and gave an error. `--http-no-head` kept the files too, but then missed one that had changed.

The gateway could also answer from the manifest that it saw last. But it would then give a revision that no member has just shown, perhaps older than one that it has served since, and a gateway that has restarted or is itself cut off could still not answer.

**Cost.** Scripts that use `--http-url` must change. [One case is left](../mirrors.md#what-is-left), in which `rclone` without `--backup-dir` loses the old copy of a file that it is replacing, and says so.

**Test.** `TestNoOutageMakesRcloneDeleteAFileFromAMirror` and `TestMembersWhoAreBehindDoNotMakeRcloneDeleteWhatIsNewer` in `e2e/outside`, with `-long`, and `mirrors.txtar`. All run the real `rclone`.
