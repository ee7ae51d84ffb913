# What a volunteer gives, and to whom

**What ships.** `--max-bandwidth` covers everything that a peer sends. It sets the rate of the same [shaper](../internal/flow/shaper.go) that otherwise follows the measured uplink: long replies wait their turn by address, or are refused as "busy", and short ones pass them.
Strangers' short replies may have half of the limit, and neighbours and stewards have a share of their own. On a full relay, the address that has most places loses its oldest.

## The problem

At first `--max-bandwidth` paced only repair. Readers and relayed traffic went at any speed, so the limit was not one.

## How to keep to a limit

| option | why, or why not |
|---|---|
| Slow the sockets down. | Heartbeats and votes would queue behind blocks, and the peer would lose its lease. A reader would wait for it, though six others could answer. |
| Answer readers without the bytes. | That is what a withholder does, and the peer would be reported. |
| Let a limited peer not relay. | Most volunteers set a limit, so there would be few relays. |
| **Count everything, and answer "busy" in place of a long reply.** | Readers go elsewhere, and [being busy convicts nobody](eviction.md). |

Our first test of this had a leaving peer take 111 s to hand over 6 MB at 500 kB/s, and we blamed the new limit. That was a wrong guess. In a cohort of one, reconcile never moved its turn on, so it spun, and repair was charged for the spinning.

## Whose bandwidth

The limit then went to whoever asked first. One stranger who asked for all of it, at three capped members, stopped a cohort's writes and its confirmed reads.

| option | why, or why not |
|---|---|
| Writes do not count against the limit. | A writer also asks for a permit and for heads, readers gain nothing, and refused writes could pass the limit. |
| Favour senders whose writes have been useful. | A new writer never gets the chance to be one. |
| Give each address a fixed share. | A gateway that is alone with an idle peer would get a 64th of it. |
| Let an address that has lately had under a 64th overdraw further than the rest. | We shipped this, and `753a175` has it. |
| **Serve the address that has had least.** | The peer's fair queue and shaper do this for every uplink, so the limit needs no rule of its own. |

We measured the fourth against one peer that was capped at 100 kB/s, while two strangers each sent up to 3,000 short requests a second. Of 30 runs of `put --timeout 3s`, 21 had succeeded before. With it all did, the slowest in 0.65 s.
It worked, but it was one of several rules that each shared out one resource in its own way, and `7f0dee6` replaced it with the last.

## Whose relay

A relay has eight places, and 64 circuits to each, and one stranger could hold them all. A limit for each address would turn away a crowd behind one NAT from an empty relay, and a relay has no list of peers to check.

So nobody is refused until the relay is full, and then the address that has most loses its oldest. In a tie, a neighbour or a steward comes first. It now takes eight addresses to keep an unknown node off one relay, of the six that it tries,
and 64 to keep unknown callers from a hidden peer (calculated).
