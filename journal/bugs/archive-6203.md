# archive-6203: A journal that two networks' exports shared rolled a block back

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** The import of the older export put its bytes over the newer, with exit code 0 and no `--replace`.

**Cause.** A journal's lines did not say from which network a copy came, so numbers of two networks were compared.

**Fix.** Each line names its old network. The lines of an earlier release count only if the export's folder has the proof of one of them.
We first wanted each line's own proof. A test on real processes showed that this dropped just the lines that a journal is for, whose revisions have been erased since, and so left every later prune out of a standby.
A journal that an earlier release has already used for two networks cannot be told apart.

**Cost.** A new field in the journal, which earlier releases pass over.

**Test.** `TestTheJournalOfAnotherNetworksExportRollsNothingBack` in `client`, and `TestAnOldJournalCountsOnlyIfTheFolderHasAProofOfIts` in `internal/app/export`.
