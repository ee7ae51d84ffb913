# transport-100: While mute addresses never stop coming, a dial that needs over a second can starve

Status: open. It is what [transport-48](transport-48.md) had left. It has been shown only in a test of the limiter, and not with real guides.

**How it showed.** Mute addresses kept twice the room for dials in demand without a pause, which is 2,048 dials in a process with enough descriptors. True dials that needed a second and a half were made again and again. About half had a connection within 10 s, and some had none after three minutes.

**Cause.** A dial that has had a second makes way for a new one, unless it finds a place among the quarter that are spared. Mute addresses hold those places too, so each try is a lottery.

**Fix.** None. Nothing tells a slow dial from a mute one before it ends, and a liar can name the same address again, so a longer grace for a second try would be a longer one for all. A grace of two seconds would serve these dials, but by calculation every dial, however quick, would then wait out its whole timeout at three times the room. We did not build that. A fix would have to share the room among those who name the addresses, which the transport does not know.

**Cost.** None.

**Test.** `TestSlowDialsSucceedThoughMuteAddressesNeverStopComing` in `internal/transport/p2p` is marked.

**Meanwhile.** If lying guides keep a busy gateway dialling thousands of dead addresses, its calls to peers that are over a quarter of a second away may be refused; nothing is lost, so try again, or read with the command instead.
