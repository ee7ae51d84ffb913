# archive-6208: An export did not mend its damaged genesis

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `import` and a second `export` both exited with 2, and spoke of a damaged home.

**Cause.** The folder was treated as a home.

**Fix.** `import` reports damage. `export` sets the file aside and writes a good one, unless the folder's proofs are another network's.

**Cost.** None.

**Test.** `TestAnExportMendsItsGenesisButNotWithAnotherNetworks` in `internal/app/export`.
