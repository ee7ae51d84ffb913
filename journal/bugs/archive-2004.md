# archive-2004: An output could replace the genesis or the layout of a local network

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** `cat -o` wrote over both in the folder of `up`, and exited with 0.

**Cause.** `restore` took that folder for a home, but the check of outputs took only a folder with a key for one.

**Fix.** Both ask `home.IsHome`.

**Test.** `TestNoOutputReplacesWhatALocalNetworkResumesFrom` in `cmd/lanternpost-s3`.
