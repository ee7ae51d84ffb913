# transport-191: Strangers who really drew 26 Mbit/s from a member could shut new large reads out of it

Status: fixed. A fix for [transport-131](transport-131.md) brought it, and has been undone.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a model of the memory for reads, strangers filled it with 32 holds of 2 MiB, and moved each at 0.8 Mbit/s. Whenever they lost one, they took another from a fresh address, which needed about 200 addresses in two minutes. All of ten honest readers of 1 MiB were evicted as they began, whether their lines were slow or fast. Those that asked again were refused for the ten seconds that they tried. Without that fix none was evicted at this speed, and at 64 Mbit/s about half were. In a pool the size of the one for repair, 19 Mbit/s did the same, where it had taken 32. For writes the figures were 115 and 192. We have not tried it on real processes.

**Cause.** A hold that had shown its speed was evicted after one that had only just come. An honest reader had only just come, so it was evicted before the strangers were, and that marked its address.

**Fix.** Shown speed gives no advantage any more. We first gave it only to holds that score at most 2.5, such as a block that moves at two thirds of 1 Mbit/s. In the model the attack then needed about 40 Mbit/s, but on real processes transport-131 came back in 2 runs of 8. A refusal that lasts as long as the attack is worse than one of a few seconds, so we undid the whole change.

**Cost.** transport-131 is open again. Strangers who fill a pool and move faster than an honest slow line still evict it, as [strangers](../strangers.md) says.

**Test.** `TestACrowdThatMovesALittleDoesNotOutrankEveryNewcomer` in `internal/flow`.
