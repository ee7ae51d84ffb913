# archive-7505: A user's mirror never deleted a folder that its owner could not read

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After a revision had dropped a folder of mode 0300, every sync exited with 1. A read-only folder that stayed was left writable.

**Cause.** A sync gave the owner leave only in stored folders, and to delete from others. It did not take the latter back.

**Fix.** It gives that leave before it reads an extra folder, and takes it back from every one that stays.

**Cost.** One more stat for each folder. A sync that is killed may leave such a folder open to its owner.

**Test.** `TestAUsersMirrorDropsAFolderThatIsShut` in `archive`, which needs root.
