# archive-424: A mirror was stuck once a file became a folder, and lacked empty folders

Status: fixed. Listed as `gateway/3`.

**Found by.** Independent tests of the gateway and of the clients.

**How it showed.** Every run failed after a name had changed its kind. A mirror of a tree with an empty folder failed its receipt.

**Cause.** By default `rclone` deletes last, and makes no empty folders. No server can change that.

**Fix.** The documented command has `--delete-before` and `--create-empty-src-dirs`. Each run has a new backup folder, since an old one can have the same clash.

**Cost.** Each folder is listed twice. A file that was renamed is only in the backup folder until its new copy has come.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
