package census

import "lanternpost.org/lanternpost/proof"

// Quorumless reports whether over spare members of a block's cohort are dead, by the newest charter that the census has seen.
// A cohort that has been so has a gap, so with gap set it is enough that it once was.
func (c *Census) Quorumless(block proof.BlockID, spare int, gap bool) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	co := c.cohortOf(block)
	return c.dead(co) > spare || gap && co.mostDead > spare
}

func (c *Census) dead(co *cohort) (count int) {
	for _, id := range co.members {
		if c.Dead != nil && c.Dead(id) {
			count++
		}
	}
	return count
}
