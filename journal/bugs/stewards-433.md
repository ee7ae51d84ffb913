# stewards-433: `reseed -o` published the former host name of a seed, and not the new one

Status: fixed.

**Found by.** An independent test of the fixes to mirrors and seeds.

**How it showed.** The home had the new name, the file kept the old one, and the command exited with 0.

**Cause.** Since [stewards-429](stewards-429.md) the file's seeds come first, and only the first named entry of an id was kept.

**Fix.** The file's seeds gain the host names that the home has for them.

**Cost.** The former name stays in the file too, until `--seed` is given with `-o`.

**Test.** `TestReseedPublishesTheNewHostNameOfASeed` in `e2e/outside`, with `-long`.
