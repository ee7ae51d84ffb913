# archive-300: In a gap, a losing `add` undid saved revisions, and two could both succeed

Status: fixed.

**Found by.** Independent tests of folders and of a record of clients' calls, on the real programs. Listed as `folders/1`, `folders/2`, `record/3` and `record/4`.

**How it showed.** With three members of a name's cohort down, an `add` that exited with 5 put an older tree back over a saved one, or brought back a deleted folder. Two `add`s from one revision both exited with 0, in two ways. That broke P16 and P43.

**Cause.** An open gap refuses conditions, so `add` made a plain write, looked for rivals in the log, and wrote the first one back. That was not the newest one; a rival that was not yet published went unseen; and a retry adopted the plain write without looking again.

**Fix.** That protocol is removed. `add` commits by one conditional write, which is judged by what is left if the gap was there when the `add` began. [The journal](../replacing.md#add-during-a-gap) has the options.

**Cost.** An `add` during which a gap opens in its name's cohort exits with 4, and must be run again. An `add` of `df229703` still makes its plain write, so every writer must upgrade.

**Test.** `TestARivalDuringAnAddIsAConflictAndStays` and `TestAGapThatOpensDuringAnAddHidesNoRival` in `archive`, and `TestOfWritersWhoAddAtOnceInAGapOnlyOneWrites` in `e2e`.
