# archive-606: `wget` with saved session cookies fails once when a file has changed

Status: open.

**Found by.** An independent test of the fix [archive-435](archive-435.md).

**How it showed.** With `--keep-session-cookies` and one jar for all its runs, `wget` got 412 for a changed file, if that was the last that it had fetched. `df229703` does not have this.

**Cause.** The request is the same as that of a resumed download whose range a cache has taken out.

**Fix.** The refusal ends the cookie, so the next run works. To serve the first would join two versions behind a cache, which is worse.
We tried a second cookie with a tab in its name, which would come back from a jar in another form and so show a new run. `wget` drops it, and the other odd cookies that we tried came back unchanged. Such a sign would not be enough either: behind a cache, a new run of `wget -c` with that jar sends the same request, and only the 412 keeps it from joining two versions. `TestWgetWithSavedCookiesContinuesNoOtherVersion` holds that.

**Cost.** None so far.

We took the cookie out when `wget` got [a redirect to the revision](../mirrors.md#wget-is-sent-to-one-file), and took that for enough. It is only within one run, so the cookie is back.

**Test.** `TestWgetWithSavedCookiesGetsAChangedFileAtOnce` in `e2e/outside`, with `-long`, which is expected to fail.
