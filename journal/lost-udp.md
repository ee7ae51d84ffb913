# When one path loses UDP

**What ships.** A caller leaves a path that has worked only when a stream to that node is answered and a full probe is not. [The protocol](../docs/datagram.md#turning-to-a-stream) has the steps.

## The problem

A node that is dead, one that is swamped and one whose UDP is dropped are equally silent. Only the last should be dialled. The caller used to guess: if the node had answered within two minutes and anybody else was answering, it was dead or swamped. After two minutes every call dialled it.

That guess was behind four faults: [transport-6600](bugs/transport-6600.md) in two forms, [transport-6602](bugs/transport-6602.md) and, with any short answer counting as health, [transport-6603](bugs/transport-6603.md).

## What we measured

These are real processes on loopback, with seven peers and the public timers.

| fault | before | now |
|---|---|---|
| UDP to four stewards is dropped, or to two | no write from 15 s to 130 s | no put is refused in 75 s |
| two members are dead, and a third loses UDP | every PUT of a minute gets 503 | none of 18 does |
| a client's line drops payloads over 1,180 bytes | every put fails | every put is saved |

The rate of dials is **simulated**, in `TestALargeNetworkDialsAStalledStewardAtABoundedRate`. No large network has run this. A call that is answered within half a second does nothing new.

## What it costs

- A steward that stalls for over 4 s is dialled by 100 peers a second, or 333 among 40,000. Before, nobody dialled it for two minutes, and then everybody did.
- A peer has 15 s of lease left when its first heartbeat is lost, and needs 5 s of them. So if the stewards of over about 1,000 peers lose UDP, some leases lapse, for up to two minutes (calculated). A steward accepts only 100 handshakes a second, so to dial sooner would not help.
- A dead member gets a probe, repeated about six times, with the first doubt and with each trial. It is dialled five times in the first minute and a half, and then twice a minute. Before, every call dialled it after two minutes.

## Other options

None of these was built.

| option | why not |
|---|---|
| Trust a path for seconds, and not for two minutes. | It is the same guess. All peers would dial a stalled steward in the same moment. |
| Take a bare TCP connection for proof. | The kernel of a stalled process accepts one. |
| Dial as soon as a call is stuck, with no probe. | A member that sheds load would be dialled by all its callers. It still answers probes, which cost it no work. |
| Dial a silent member after half a second. | A pause of that length would cost it a handshake for each caller. |
