# transport-44: A stranger could fill a gateway's log

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A thousand refused requests with long paths wrote 60 MB to the log. A stranger can have any request refused, by naming a floor that no member reaches.

**Cause.** Every failure of the gateway's own was logged, with the whole path.

**Fix.** After a burst of 60 such lines, one is logged each second, and its path and error are cut short.

**Cost.** In an outage the log does not name every failed request. The metrics still count every reply by its status.

**Test.** `TestStrangersCannotFillTheLog` in `internal/app/gateway`.
