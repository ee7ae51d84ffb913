# archive-80: A block now and then took a folder's place without a word

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** On a busy machine, `put` over a folder sometimes printed no warning, in `folders.txtar` and in `TestCommandsAndGatewaysKeepWithinTheirBounds`. In the second the whole case took 1.7 s, so no timer had run out.

**Cause.** `put` read the name beside its write, and counted on the read being first. A read that came late saw the new block itself, and so no folder. Besides, both `put` and `add` gave that read two seconds at most, believed it even if it was unconfirmed, and said nothing if it failed.

**Fix.** The read still goes beside the write, which so waits for nothing and keeps its whole timeout. It is believed only if it is confirmed and shows something earlier than the write. Otherwise the block's log is asked afterwards, within the command's own timeout. `add` uses the read that it makes anyway, and falls back on the log in the same way. If the answer cannot be had, the command says so, and still exits with 0.

**Cost.** `put` over a revision that is small enough to be a manifest fetches it after the write and no longer beside it, which is one round trip more. If those bytes are out of reach, it may wait for its timeout. `add` makes one or two reads fewer. `Archive.Replace` takes the place of `Archive.Occupant`.

**Test.** `TestAWriteLearnsWhatItReplacedHoweverTheReadBesideItFares`, `TestAWriteThatCannotLearnWhatItReplacedSaysSo` and `TestAnAddLearnsWhatItReplaced` in `archive`, and `TestAWriteIsSilentOnlyIfItIsKnownToHaveReplacedNothingOfTheOtherKind` in `internal/app/cli`.
