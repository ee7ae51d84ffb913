# archive-6712: A file of mode 000 was called never saved

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A user's second restore kept such a file and said that no revision had its bytes. A sync never succeeded, and nor did one with a folder of mode 0300 or 0600.

**Cause.** A file that could not be opened counted as different, and a sync compared its target after the folders had got their permissions.

**Fix.** A restore lets its user read their own file while it compares it, and a sync compares before it closes the folders. What still cannot be read is said to be so.

**Cost.** Such a file's time of last change moves.

**Test.** `TestAUserRestoresAndSyncsWhatItsOwnerMayNotRead` in `archive`, which needs root.
