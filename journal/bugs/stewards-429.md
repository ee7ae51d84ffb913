# stewards-429: `reseed` left a published genesis with no seeds

Status: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** Only the stewards answered. `reseed -o` exited with 0, and a new reader was later locked out while the stewards were down.

**Cause.** It did not check that any peer had answered, and started from the home's seeds and not the file's. A home also lost its seeds to a `--genesis` that had none, and to a client that saved a change of stewards as it closed.

**Fix.** `reseed` refuses if no peer answers, and starts from the file's seeds too. A gateway gives the peers that answered last. A home keeps its seeds in both other cases.

**Cost.** A gateway that has never heard from a peer gives 503 for `/genesis.json`.

**Test.** `TestNoCommandTakesSeedsOrAChangeOfStewardsOutOfAGenesis` in `e2e/outside`, with `-long`.
