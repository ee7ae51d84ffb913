# transport-100: While mute addresses never stop coming, a dial that needs over a second can starve

Status: open, but no longer for a gateway's reads from members. It is what [transport-48](transport-48.md) had left. It has been shown only in a test of the limiter, and not with real guides.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Mute addresses kept twice the room for dials in demand without a pause, which is 2,048 dials in a process with enough descriptors. True dials that needed a second and a half were made again and again. About half had a connection within 10 s, and some had none after three minutes. With the mute dials spread at random in time, 3 of 100 had one within 10 s.

**Cause.** A dial that has had a second makes way for a new one, unless it finds a place among the quarter that are spared. Mute addresses hold those places too, so each try is a lottery.

**Fix.** In part. A client that holds the directory, as a gateway does, knows which of a cohort's addresses are the members' own word, and dials to those have room apart.
With UDP dropped, room for 128 dials and 300 mute ones a second, its first read took 170 to 174 ms and was confirmed. Without that it took 2.0 to 2.2 s and was not (three reads each, among 14 real peers at 50 ms).

For other clients there is none. We built three trial limiters and ran them beside the present one, on a simulated clock with room for 32 dials. Each case had 100 true calls, which were made again for 10 s, and was run once. All three served every dial of a second and a half under plain mute addresses at twice the room. Each then failed at the next variant, so we kept none.

- **A grace of two seconds** failed at a slower rate. When new mute addresses came at half the room each second, a dial of 0.1 s took 3.1 s, where now it waits for nothing. At three quarters of the room each second, 40 of the slow calls connected, where now 54 do.
- **A second try that is never given up**, with each address remembered for ten seconds, failed when the liar named each address twice. At those two rates the quick dial took 2.8 s, and 36 of the slow calls connected.
- **A grace that starts again whenever the address answers** did best against silence, but failed against half-finished handshakes that answered every 0.9 s. At those two rates the quick dial took 3.1 s, and 38 of the slow calls connected.

So each lets a liar delay all dials with a flood that now costs quick ones nothing. More addresses beat all three, since a dial's wait for a place counts towards its 5 s. When mute addresses came at the whole room each second, at most one slow call in 100 connected. At twice that rate, no dial of 0.8 s connected either, and one of 0.1 s took 4.6 s. The present limiter does the same at both rates.

A liar can imitate whatever a slow dial does before it ends. A fix would have to share the room among those who name the addresses, which the transport does not know.

**Cost.** A gateway may have up to 1,024 more dials under way, and remembers the addresses of the cohorts that it has read.

**Test.** `TestSlowDialsSucceedThoughMuteAddressesNeverStopComing` in `internal/transport/p2p` is marked. `TestASignedAddressIsDialledWhateverHearsayTakes` covers the part that is fixed.

**Meanwhile.** If lying guides keep a busy program dialling thousands of dead addresses, its calls may be slow or refused, above all those to distant peers; nothing is lost, so try again, or read through a gateway or after `Network.HoldDirectory`.
