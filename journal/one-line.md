# One line, one rate, and losses that cost no round trip

**What ships.** A node keeps one rate for its uplink (`flow/shaper.go`, `sounding.go`), and one pacer sends all its flights, one after another (`datagram/pacer.go`).
On a lossy line, short packets go twice and longer replies carry Reed-Solomon parities (`datagram/loss.go`, `parity.go`). [The protocol](../docs/datagram.md#parity) has the rules.

## The problem

Traces of slow reads at `7df0df12` showed three things.

- **`town`, which loses no packets, lost them by itself.** Callers' reports kept one rate, and the node's pings another. The first was forgotten after 8 s, and the second doubled whenever a reply
  had waited and the next ping was prompt, as after any burst. For a tenth of the time a peer allowed itself 330 Mbit/s or more, on a line of 50. Each reply was also paced by itself,
  at 1.5 times that rate. Recovery from loss was 50 of the slowest reads' 671 ms.
- **One parity is too few at 1% loss.** A piece has 56 packets, so 11% of pieces lose two or more, and 84% of the largest blocks need another round trip (calculated). A lost request or head cost a timeout.
- **74% of slow reads met an address challenge**, because a head that names caches is over three times its request, and queries for heads carried no pass.

## The rate

Flights leave at 1.3 times the rate. They then arrive at the line's speed, or else show that it has room. So the rate is 0.94 of the speed of the last 15 flights, a little above their median, and needs no probing of its own.
Pings are the witness: reports lower the rate only within a second of a ping that met a queue, and lift it only by a step for each prompt one.
Pings lift it by themselves only while half of it is really being sent. That serves streams, which report nothing, and defeats callers who all claim a slow line. Lost fragments play no part.

| simulated: three pieces every 500 ms, for a minute | 20 Mbit/s | 50 | 100 |
|---|---|---|---|
| the rate over the line's speed, before | 8 | 3.2 | 1.6 |
| now | 0.9 to 1.01 | the same | the same |

That is `TestBurstsOnALineWithRoomDoNotLiftTheRateBeyondIt`. An earlier prototype bounded the rate by callers' word alone, and spiralled down to 2 to 4 Mbit/s in `home`.

**Order.** Heads never wait. A few packets that end a reply go before whole flights, and flights go in order of arrival: by turns, all would end as late as the last.
We did not build shortest-remaining-first among readers. Pieces are of one size, and a member could learn what remains of a read only from its reader, who would gain by lying.
Readers go before writes and repair by weight, but those keep their guaranteed shares, or a crowd could stop repair.

## Loss

A new reader has measured nothing, so the server chooses the parities, by the losses that its callers report. A liar can at worst raise them from one to six, or lower them to one as before.
At 1%, a piece gets three, and 0.3% of pieces need another round trip (calculated), for 3.5% more bytes. Flights that lose more than six count for nothing, since that is a full queue.
The second copy of a request is the same packet, and the server drops it by its tag, so it costs no handling.

## Measured

Sixty peers on 32 idle cores, for 30 s with deaths at 4 s. Times are p50/p99 in ms. **Each figure is one run,** and the p99 of one seed can differ by half from run to run.

| | before: small | large | with all of this: small | large |
|---|---|---|---|---|
| `town` | 121/184 | 186/303 | 122/201 | 184/868 |
| `home` | 186/639 | 745/3,768 | 170/827 | 705/5,046 |
| `world` | 319/573 | 479/1,130 | 324/565 | 467/1,180 |
| `town`, with [caches as holders](hot-blocks.md); only the rate differs | 124/197 | 186/299 | 122/193 | 184/332 |

**We guessed that these changes would move the p99, and they did not.** The rate is right: four peers traced in `town` kept to 47 to 52 Mbit/s after their first 4 s, where two rates had allowed up to 320.
But the slowest reads are of the hottest blocks. In `home` their members have 1 to 2 MB waiting, beside which a lost packet is little.

That trace also showed the rate at 14 to 19 Mbit/s on lines of 20. Flights seemed slower than the line for two reasons. With jitter each packet waits for the slowest before it, so the first comes early beside the last.
And other replies leave between a flight's packets. So a flight is now timed from its eighth packet, and the server adds what it sent meanwhile.

With both, lines that are not overloaded are rated at 19. One full run of `home` then gave 174/446 and 524/2,720, with no read missed, and repair ended after 116 s.

**Pieces for caches** were in the class of small blocks, and took up to 10 of a hot member's 18 Mbit/s. In turn with readers' pieces (`da6144d1`, which also has the share below), the small reads' p99 fell from 446 to 303, and the large ones' stayed.
But a simulated crowd then waited 3.7 s for its caches. So they have a class between the two.

On another seed, the hottest cohort of `home` collapsed and 48 reads missed. We tried pieces strictly in order of arrival, refused only after 2 s (`e9335319`): then 241 missed.
We also gave heads two thirds of a swamped line. In `crowd-narrow-20.toml`, 392 of 1,191 reads then missed, against 121 at that commit with a third.

## Slow processors

Our first rule let reports take the rate down whenever pings were late too. But a machine that is short of processors makes both slow, and peers then rated lines of 20 Mbit/s at 1.
Now only pings can take the rate below what has lately been delivered, and it returns to what the line has carried as soon as they allow.
In `TestReadsAtHomeRarelyMiss` on four cores, 582 of 2,329 reads missed before, and under one in forty after. On two cores it was 1,303 and 377. That is one run each, and the host was busier for the first, so it overstates the gain.
The same change gave four seconds to a call for bytes that has been told to wait. By itself that gained nothing on a starved host.

Pings still cannot tell a slow processor from a full line. `crowd-narrow-20.toml` with seed 2 served no read on four cores. On a starved host it served none with the two old rates either.

## A share for writes in an overload, which is not in

Writes give way to reads without limit. `c2219a99` kept one call in eight for them, at the caller and in the members' queues. These are calls done, in one run each:

| | reads; writes | with the share |
|---|---|---|
| `overload.toml` at 0.4 of its load, all of which is served | 75,665; 10,202 | |
| at its load | 77,424; 14,074 | |
| at twice that | 75,407; 17,849 | 76,413; 16,765 |
| at five times | 110,165; 27,595 | 92,091; 18,163 |
| `many.toml`, of 75,034 and 10,109 | 55,001; 296 | 36,609; 953 |
| `siege.toml` from 1,024 addresses, of 25,017 and 3,019 | 25,016; 1,995 | 24,547; 2,112 |

A few busy clients keep their goodput without it, though we did not find the peak, which lies above 0.4. With many small clients, each write that it gained cost 28 reads. In a siege it gained little, and reads began to miss.
So the order of service is not what is wrong there. The work that is wasted must go: the checks of a write that is refused later, and of a stranger's first packet.

## A late answer is no sign of a working line

A client tries a stream when nothing at all has answered since a call began (`metSilence` in `datagram/silence.go`). If UDP was cut just after a read, the last answer to that read
came after the next calls had begun. Those then never tried a stream, and took 5.6 s in half of the runs. So an answer to another call in a call's first 50 ms (`straggle`) does not count.
The figure is a judgement, of how far apart the members of a cohort answer. One that comes later still hides the cut until the next call. To err the other way costs one needless dial.
