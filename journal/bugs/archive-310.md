# archive-310: `put` can replace a folder that is added just then, or of which gaps hide every trace

Status: the race is fixed. What gaps hide is a limit of [the threat model](../../docs/design.md#threat-model).

**Found by.** It was admitted when the check was built. Listed as `K5`.

**How it showed.** A folder that is added between a `put`'s look at the name and its write is replaced without `--replace`, and so it is by the gateway's `PUT`. So is a folder if gaps hide both it and its entry in the list, unless the list's gap is open and the home has seen that entry. Once both gaps are written off, an empty tree or a lone file can cover it too. That breaks P43. The folder stays as an older revision.

**Cause.** The write has no condition. Where gaps hide both, nothing tells the name from a new one.

**Fix.** Members now [grant a clearance](../replacing.md#the-race), which ends the race. An earlier fix was built in `b430efc0`, and taken out. It wrote an unused name on condition that it was still unused. If that wrote nothing, it read the name again, and wrote plainly unless that was a folder. On seven peers over loopback, a racing `put` and `add` then both succeeded in 0 of 100 tries, where they had in 13. But an independent test found three regressions, none of which needs a folder:

- A conditional write first finishes a pending one. So a `put` after an unfinished one saved the abandoned bytes, spent the quota on them, and exited with 2 for lack of room. A plain `put` is meant to be the way out of [writes-5](writes-5.md) and [writes-464](writes-464.md).
- In the same way, the owner's `put` published a revoked key's write that had reached three members of seven. If that was a folder, it became the newest revision and the `put` was refused. If it had reached two, the `put` took 4 to 5 s, and a gateway with `--timeout 3s` gave 503.
- Of 3 to 16 `PUT`s that raced for a new name, 12% to 29% got 504, where none had. Of three racing `put` commands, 7 of 381 exited with 6.

A condition on every name was tried too, and left 45 of 400 outcomes unknown among eight racing `put`s.
To refuse where gaps hide both would stop the plain writes that P32 promises, and the adding again of P38.

**Cost.** See [the journal](../replacing.md#the-race).

**Test.** `TestAFolderThatIsAddedDuringAPutIsNotReplaced` in `quorum`, the simulator's judge, and `model/check cleared`. `TestAFolderOfWhichGapsHideEveryTraceIsNotReplaced` in `archive` is marked as the limit.
