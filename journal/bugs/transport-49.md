# transport-49: A folder's page that was cut short could pass for whole

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A listing failed after its first rows had been sent. A caller that spoke HTTP/1.0, as some proxies do by default, got the status 200, part of the rows and no error.

**Cause.** The gateway only broke off the connection. In HTTP/1.0 that is how a page of unknown length ends anyway, and a browser shows the rows that it has in any version.

**Fix.** The page now ends with a row which says that it was cut short, and is then broken off as before. Blocks and files always have a `Content-Length`, and a list in JSON is left open, so those could be told already.

**Cost.** None.

**Test.** `TestAListingThatIsCutShortSaysSo` in `internal/app/gateway`.
