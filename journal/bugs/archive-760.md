# archive-760: `put` published a home's secret key

Status: fixed.

**Found by.** An independent check of the release.

**How it showed.** `put NAME identity.key` exited with 0, though `add` refuses that file. Whoever reads the block can destroy the collection.

**Cause.** Only `add` looked for secrets.

**Fix.** `add`, `put` and the gateway's `PUT` share one check. A key is known by its bytes, and a `gateway.token` by its file's name.

**Cost.** A key can be stored only once it is encrypted. `Client.Put` in Go does not look, so `move` still carries such a block.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, in "no secret is put".
