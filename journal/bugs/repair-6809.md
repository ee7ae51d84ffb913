# repair-6809: A peer in a container joined again as soon as it had left

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Under Docker's `--restart unless-stopped`, a peer that had left took seats again within seconds. Whoever then removed it, as told, dropped those copies.

**Cause.** Every start deleted the note that the peer had left.

**Fix.** A peer that finds the note says so, and exits with 0. Its owner deletes the note to join again. We could not take `join` for that wish, since it is what the container runs.

**Cost.** One more step for a volunteer who comes back. A peer whose home is read-only has no note, and still joins again.

**Test.** `TestAPeerThatHasLeftStaysStoppedUntilItsOwnerSaysOtherwise` in `cmd/lanternpost`.
