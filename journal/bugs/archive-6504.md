# archive-6504: A zip file that was cut short passed for whole behind nginx

Status: fixed.

**Found by.** Reading the code, and then a test on real processes.

**How it showed.** The gateway was stopped during a download through a bare `proxy_pass`, and `curl --fail` exited with 0.

**Cause.** A zip file had no `Content-Length`. nginx speaks HTTP/1.0 to the gateway, where a closed connection ends a whole reply.

**Fix.** Its length is announced, as a tar file's is. The entries are first laid out with blanks in place of their content, so no byte is fetched for that. To reset the connection instead would not cover a gateway that is killed.

**Cost.** One more walk of the index, which is in the cache by then.

**Test.** `TestAZipFileIsAsLongAsWasAnnounced` and `TestSoIsOneThatNeeds64Bits` in `internal/app/gateway`, and `TestWithTheDefaults/a_whole_revision_has_a_length` in `cmd/lanternpost`.
