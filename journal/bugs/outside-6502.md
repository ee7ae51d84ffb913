# outside-6502: A gateway showed any visitor the volunteers' names and addresses

Status: fixed.

**Found by.** Reading the code, and then a test on real processes.

**How it showed.** `/peers` had each operator's name beside its peer's address. `/genesis.json` and the reading room had up to 32 peers' addresses as seeds.

**Cause.** The dashboard was written for its operator, and a gateway serves it to everybody.

**Fix.** No page has a name or an address, a served genesis has no seeds but those on loopback, and errors lose their addresses. `lanternpost peers`, `reseed` and the log still have them all.

`c6c7f042` hid them only beyond loopback, with `--allow-host` or with a new flag. That was not taken: behind a plain proxy a gateway sees only loopback, so its default would leak.

**Cost.** A reader who takes its genesis from a gateway needs a steward for its first call. Publish the file from `reseed -o` for that. Whoever has a genesis can still ask the network for its peers.

**Test.** `TestWithTheDefaults/pages_name_no_volunteer` in `cmd/lanternpost`, and those of `internal/app/discreet`.
