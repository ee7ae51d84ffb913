# archive-1002: A gateway's token was published through a link, stdin or `PUT`

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** `put` and `add` of a `gateway.token` that is a link exited with 0, as did `put NAME - <gateway.token`. `curl -T gateway.token` got 200, and so did a key that `curl -F` had wrapped in a form.

**Cause.** A token is known by its file's name, and only the name at the end of the links was judged. A `PUT` has no name.

**Fix.** Both names are judged, and so is that of the file on stdin. The gateway refuses a body that holds its own token, and judges each file of a form.

**Cost.** Each `PUT` is searched for the token. A key that is packed in an archive, in a form within a form, or in a URL-encoded form is not known as one, nor is a token that comes through a pipe, or whose name is neither the one typed nor that of the file at the end of the links.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, in "no secret is put".
