# archive-18: A genesis file with a rival succession replaced the stewards that a home knew

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A retired council signed a second succession, and a user gave that file to `--genesis`. The home then trusted the usurpers.

**Cause.** Only the number of successions was compared.

**Fix.** A file is refused if any of its successions differs from the one that the home has at that place.

**Cost.** None.

**Test.** `TestAHomeKeepsItsStewardsAgainstARetiredCouncilsOtherSuccession` in `internal/storage/home`.
