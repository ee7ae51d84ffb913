# What a volunteer sees and gives

## Bandwidth

`--max-bandwidth` paced only repair. Readers and relayed traffic went at any speed.

| | why not |
|---|---|
| slow the sockets down | Heartbeats and votes would queue behind blocks, and the peer would lose its lease. A reader would wait for it, though six others could answer. |
| answer readers without the bytes | That is what a withholder does, and it would be shunned and accused. |
| a limited peer does not relay | Most volunteers set a limit, so there would be few relays. |
| **count everything, and answer "busy" in place of a long reply** | Chosen. Readers go elsewhere, and stewards' audits already excuse it. |

Neighbours and stewards may overdraw further than readers, or a crowd could make an honest peer fail its audits. A limited peer encodes each reply twice, once to measure it; one without a limit pays nothing.

The first test of this had a leaving peer take 111 s to hand over 6 MB at 500 kB/s, and we blamed the new limit. It was older: in a cohort of one, reconcile never moved its turn on,
so it spun, and the pacer charged repair for the spinning.

## Whose bandwidth

Two reviews noticed that the limit went to whoever asked first. One stranger who asked for all of it, at three capped members, stopped a cohort's writes and confirmed reads.

| | why not |
|---|---|
| writes pay no toll | A writer also asks for a permit and for heads, readers gain nothing, and refused writes could pass the limit. |
| favour senders whose writes have been useful | A new writer never gets the chance to be one. |
| a fixed share for each address | A gateway alone with an idle peer would get a 64th of it. |
| **an address that has lately had under a 64th may overdraw further than the rest** | Chosen. It is the way that neighbours were already favoured, with a rank between. |

A datagram whose address could be forged has no share, or a forger would have every address's. So in a flood a cold reader loses half a second, and comes back on a stream.
Against one peer capped at 100 kB/s, on loopback, two strangers each sent up to 3,000 short requests a second. Of 30 runs of `put --timeout 3s`, 21 succeeded before. Now all do, the slowest in 0.65 s (measured).
Sixty-four public addresses (calculated) can still use up the middle rank, and on a private network identities count as addresses. Neighbours and stewards get through even then.

## Whose relay

A relay has eight places, and 64 circuits to each, and one stranger could hold them all. A limit for each address would turn away a crowd behind one NAT from an empty relay, and a relay has no roster to check.
So nobody is refused until it is full, and then the address that has most loses its oldest. In a tie a neighbour or a steward comes first. It now takes eight addresses to keep an unknown node off one relay, of the six that it tries,
and 64 to keep unknown callers from a hidden peer (calculated).

## When will repair end?

`status` could be hundreds of times out. On twelve local peers with 6,000 blocks (measured, one run), it said 515 to 894 s for a wiped peer that was whole within 7 s, and up to 6,133 s for a dead one that was replaced within 10 s.
It took the usual rate among all peers, which was the fading memory of a few missed writes, and applied it to seats on which nobody had started.

Now only peers that lack copies set the rate, each after five seconds of work, and there is no estimate until they account for most of the backlog. So a short repair gets none, which is the truth.
Asking twice and timing the fall would have needed no rates at all, but doubles a survey of 40,000 peers, and is as wrong during the slow start.

## The dashboard

`status` asks every peer, and pages through the whole roster from each steward. A dashboard on each of 40,000 peers doing that would be 1.6 billion calls a round (calculated).
So above 256 peers it asks the members of 36 evenly spaced cohorts and scales up, and it asks nobody unless [somebody is looking](verdict.md#no-old-verdicts). The price is gaps in the chart of the backlog, and
that trouble in a cohort outside the sample shows only in the ledger's own counts.

Pages are made on the server. The gateway serves strangers' files from the same origin, so `script-src 'self'` would trust them: the policy names one script, by its hash.
The test in Chromium hands a stored page the gateway's token, and then runs the same attack with the policy stripped, to see that it would have worked.
