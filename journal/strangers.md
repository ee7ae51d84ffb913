# Strangers: what they can hold, and what their junk costs

**What ships.** Admitted peers and stewards have memory and connections that strangers cannot reach. Among strangers nothing is taken back by a timeout: anybody may hold anything while there is room,
and when there is none the slowest holder is evicted. A request takes memory only as its bytes arrive. Handshakes and key derivations go first to the addresses that have had fewest.
A sender of junk loses its [credit](load.md#credit), and is left unread. [The design](../docs/design.md#load) has the table, and [load](load.md) the queues.

## The problem

A frame's announced length was charged when its header came, and held for 20 s. Each address could take half of what was left, so 21 addresses took everything, for 7 KB a second.
Heartbeats shared that memory, so aimed at two stewards it ended every lease. Ten addresses did the same to reads, by asking for 1 MiB and collecting a fragment a second, and their victims were then reported for omission.

`TestStrangersHoldNothingThatOthersNeed` does all that from 1,000 public addresses, with real processes and packets: they announce, trickle, send all but the last byte, and leave replies on streams and as datagrams.
Its flag `-attack` makes all of them use one way. Measured, one run each:

| in 9 s of attack | just before `d5fc91e` | at `d5fc91e`: the mixture, and each of the five alone |
|---|---|---|
| new clients that read and wrote 1 MiB, one after another | the test ended after the first | 13 to 18, with no failure |
| a read and a write of 1 MiB at 1 Mbit/s | both refused | both done |
| findings of omission | yes | none |

## Who makes way

An honest writer on a line of 1 Mbit/s needs nine seconds to send a block once (calculated), and took a minute when it sent seven copies, as it did in the trials below. That rules out the obvious answers.

| option | |
|---|---|
| A shorter timeout | It cuts off that writer, and an attacker only has to come back sooner. |
| A least speed | It would have to be about 8 KB a second. An attacker that keeps just above it fills the memory for reads with 4 Mbit/s (calculated). |
| An equal share for each address | With 1,000 addresses that is 64 KB, so nobody could read a large block. |
| Evict whoever would take longest to move all that it holds, if that is twice as long as the newcomer | **Our first attempt.** It passed the test on real processes, and failed in a model of 90 s. The slow writer holds most, so it was evicted 49 to 256 times and never finished, and a quick reader was refused 17 to 84% of the time. |
| **Evict the slowest, with no margin, and count each eviction against its address** | In the same model the writer finishes, and under 1% of the quick reads are refused. |

We had thought a margin necessary, so that equals would not evict each other. But it is their evicting each other that marks the attackers within a second or two, after which an honest newcomer outranks them all.
Honest transfers that are too many for the pool still keep it over 80% busy (simulated). An evicted datagram reply costs its reader only a round trip, since it asks again and keeps what it has.

Connections and streams come from pools of the same kind, so an idle one makes way for a newcomer.

**The consensus port** had the same fault. CometBFT keeps 40 incoming connections, and waits seconds for each to speak. With silent strangers there, a restarted steward that had to call the others never rejoined.
Calls from the stewards' own addresses now always get in, and two a second from elsewhere. Our first test of this passed without the fix, because the others reached the returning steward before the strangers did.

**Well-formed requests** did no better. A thousand addresses sent them to two of four stewards, or to three of seven members, for 30 s: forged witnesses, transactions, proofs and challenges, and requests for long replies that they never read.
In nine such attacks no honest read or write of 1 MiB failed, and the term stayed. Nor did any with uncollected replies at members limited to 2.5 MB/s. And 857,000 requests filled with extreme values, from a stranger, a member and a steward,
crashed no node (all measured, one run each, with variants of the tests that are not kept).

## Junk

| option | |
|---|---|
| Decode the first kilobytes, and refuse a bloated proof unread | Not built. A well-formed forgery with a megabyte of bytes costs the same. |
| Ban an address | Not built. It lets an attacker shut out everyone behind the same NAT. |
| A filter in the kernel | Not built. It could go only by address, which can be forged. |
| **Leave the identity unread, and ration new identities** | That costs the victim nothing. It began as a penalty of 5 s, and is now the loss of [credit](load.md#credit). |

A new identity has new credit, but needs a handshake or a key derivation. The first ration had a reserve for modest addresses, which a hundred of them could drain. Now an address must leave more tokens the more it has had.

With eight attackers on 32 idle cores (`flood.toml`), penalties took read p99 from 48 ms to between 4.4 and 5.0, where the calm was 6 to 10. Of 1,040,000 proofs a second that they tried for, 59,000 had arrived, and then 16,000 to 19,000.
**The peer that seemed to reach 213 MiB was an attacker**, which the lab had taken for an honest one.

**Whose proofs are checked.** To charge the collection that a request names lets anyone drain it with forgeries. To charge only for checks that pass is no better, since old proofs can be replayed.
So a check is judged afterwards, and costs its sender credit unless it brought something new. We expected penalties for forgeries to be enough, but replays drew none, and 26,000 a second still arrived.

**Under `--max-bandwidth`,** short replies could once pass the limit without end: 321 kB/s against a limit of 100, and then 40 once they had a share of their own. The first version of that would have got an honest peer evicted,
since an auditor whose datagrams were dropped while its stream got through would have seen a staller. A request that has had to wait is therefore answered "busy", which an audit excuses.

## A siege

In [`siege.toml`](../docs/scenarios/siege.toml) eleven victims share **one** core, and get about 290,000 junk datagrams a second besides full streams. That is 2.6 Gbit/s, so a volunteer's link would have been full long before.
Measured on five cores of a busy machine, one run each, beside 500 reads and 60 writes a second:

| | read p50, p99, ms | writes missed |
|---|---|---|
| from one address, at `ac73bdf` | 4.4, 487 | 31% |
| the same, with the first fair queue (`75ff442`) | 38, 1,098 | 10% |
| the same, with credit: at `320f35a`, and in two later runs | 6.8, 203; 12, 324; 8.4, 260 | none; 2.7%; 1.4% |
| from 1,024 addresses, at `ac73bdf`, on an earlier day | 108, 3,146 | 66% |
| the same, with credit, in two runs | 57, 430; 65, 942 | 13%; 20% |

**The target, 200 ms and 99% of writes, is narrowly missed from one address, and clearly from a thousand.** The honest load alone takes about half of the core. In the one run that we timed stage by stage, the delays came in the first second or two of each attack.
A fresh address cannot be told from an honest newcomer, so each gets a handshake and a key derivation before it is found out. A thousand addresses get that from eleven victims who share one core, and a profile put it at over a tenth of that core, before any forgery is checked.
Refusing a forger's other writes unchecked, which the second of those runs had, made no difference that the machine's noise let us see.

Before there was any ration for datagrams, half of all reads and 2,260 writes of 3,019 were missed. For a while copies of a junk packet passed for repetitions, so they were decrypted and never held against their sender.

## What is left

- Strangers who really move their bytes faster than an honest slow writer, and fill the pool so, evict it. That takes about 30 Mbit/s at each victim (calculated), and cannot be told from a crowd.
- Strangers who really draw about 64 Mbit/s of long replies [can have about half of the new long reads evicted](bugs/transport-191.md) (in a model).
- A slow transfer that is [under way when an attack begins](bugs/transport-131.md), or any that begins with the attack, [may be evicted and then refused for some seconds](bugs/transport-171.md). A caller at an attacker's own address may be evicted too.
- What the kernel holds for a connection is bounded only by the number of connections. What has reached a stream's window is [charged to a pool](bugs/admitted-3.md).
- Handshakes from private addresses are not rationed.
- Forged addresses can use up the key derivations. Those who are known or have called lately are unharmed, and a newcomer must then use a stream.
- Handshakes and TCP's acknowledgements are not counted against `--max-bandwidth`.

The entry that had the earlier runs in full was `floods.md`, last in `265e570`. The budget by halves and the first ration were last in `1cb0dfd`.
