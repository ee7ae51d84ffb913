# outside-34: Newer files of witnessed epochs and of marks were passed over without a word

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** A peer whose file `witnessed` named version 2 started, and overwrote it. A steward started with such a file too, and with a newer `marks`.

**Cause.** Damage to these two files is passed over, and a newer version counted as damage.

**Fix.** Peers, stewards and clients refuse such a file, and name it and both versions. A version that looks like damage is still passed over, by the rule of [repair-23](repair-23.md).

**Cost.** None.

**Test.** `TestNewerFilesOfEpochsAndMarksAreRefusedAndLeftAlone` in `e2e/outside`.
