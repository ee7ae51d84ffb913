# stewards-621: `reseed -o` gave the home the stewards' addresses of the file that it replaced

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** The founders had moved to other ports. After `reseed -o` over an older file, `status` and `grant` reached no steward. It came with [stewards-428](stewards-428.md), and `df229703` does not have it.

**Cause.** The home was given all of that file but its seeds.

**Fix.** It is given only the changes of stewards.

**Cost.** None.

**Test.** `TestReseedTakesNoStewardsAddressesFromTheFileThatItReplaces` in `internal/app/cli`.
