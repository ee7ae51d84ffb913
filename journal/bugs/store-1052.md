# store-1052: A repeated `add` can take a revision for saved while its proof awaits its sync

Status: open.

**Found by.** Reading the code, during the fix of [store-1050](store-1050.md).

**How it showed.** In a test of one member, which showed a revision as held and lacked it after a power cut. It has not been shown on the real programs. By the code it takes an `add` that fails or is interrupted, a repeat while the syncs of three members are still under way, and then a power cut or a failed sync at every member that has the proof.

**Cause.** A member shows a proof as soon as its store has it, as in [reads-742](reads-742.md). Three such claims make a block `Kept`, and `add` then does not write it again. `move` relies on `Kept` too.

**Fix.** None has been built. A query could wait for the sync, but reads would then wait for a slow disk. Or `add` could publish such a proof again, and wait for its acknowledgements.

**Cost.** None.

**Test.** `TestWhatAMemberShowsAsHeldSurvivesAPowerCut` in `internal/protocol/cohort` is marked.
