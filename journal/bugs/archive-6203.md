# archive-6203: A journal that two networks' exports shared rolled a block back

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** The import of the older export put its bytes over the newer, with exit code 0 and no `--replace`.

**Cause.** A journal's lines did not say from which network a copy came, so numbers of two networks were compared.

**Fix.** Each line names its old network. A line of an earlier release counts only if the export's folder has its proof.

**Cost.** A new field in the journal, which earlier releases pass over.

**Test.** `TestTheJournalOfAnotherNetworksExportRollsNothingBack` in `client`, and `TestAnOldJournalsLineCountsOnlyIfTheFolderHasItsProof` in `internal/app/export`.
