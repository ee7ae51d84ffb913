# archive-59: `get` exited with 0 though its proof had taken the place of its bytes

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With `-o` and `--proof` leading to one file, that file had only the proof, and the command said that it had written the revision. With both on standard output they were joined.

**Cause.** Nothing compared the two outputs.

**Fix.** Two outputs that are one file, also through links, are bad input, and nothing is written.

**Cost.** None.

**Test.** `TestTwoOutputsCannotBeOneFile` in `internal/app/cli`, and the script `folders.txtar` in `cmd/lanternpost`.
