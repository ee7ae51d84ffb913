# transport-191: Strangers who really draw 26 Mbit/s from a member can shut new large reads out of it

Status: open. The fix of [transport-131](transport-131.md) made this attack cheaper, and our attempt to mend that brought transport-131 back.

**How it showed.** In a model of the memory for reads, strangers filled it with 32 holds of 2 MiB, and moved each at 0.8 Mbit/s. Whenever they lost one, they took another from a fresh address, which needed about 200 addresses in two minutes. All of ten honest readers of 1 MiB were evicted as they began, whether their lines were slow or fast. Those that asked again were refused for the ten seconds that they tried. Without that fix none was evicted at this speed, and at 64 Mbit/s about half were. In a pool the size of the one for repair, 19 Mbit/s did the same, where it had taken 32. For writes the figures were 115 and 192. We have not tried it on real processes.

**Cause.** A hold that has shown its speed is evicted after one that has only just come. An honest reader has only just come, so it is evicted before the strangers are, and that marks its address.

**Fix.** None. We gave the advantage only to holds that score at most 2.5, such as a block that moves at two thirds of 1 Mbit/s. In the model the attack then needed about 40 Mbit/s. But on real processes, a reader at 1 Mbit/s that began a second before a flood was refused again in 2 runs of 8, against none of 16 without that change. We keep the fix of transport-131, because the attack that it stops costs next to no bandwidth. This one must draw its bytes from every member that it blocks, for as long as it lasts.

**Cost.** None.

**Test.** `TestACrowdThatMovesALittleDoesNotOutrankEveryNewcomer` in `internal/flow`, marked as expected to fail.

**Meanwhile.** While hundreds of addresses draw tens of Mbit/s from a member, it may tell honest readers of large blocks that it is busy; nothing is lost, and the client asks again or asks another member.
