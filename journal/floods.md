# Floods: what junk costs its victim

Figures are measured with `docs/scenarios/flood.toml` on an idle 32-core machine, unless they say otherwise.

## The problem

Eight attackers took read p99 from 10 to 48 ms, and some peer reached 213 MiB. The budgets kept signatures from being checked, but a victim still decrypted a megabyte to
refuse it, and the 10 ms for which it then left the stream unread could be escaped by opening another. An oversized frame ended its stream, and so carried no fine at all.

**The 213 MiB was an attacker.** Sampled process by process on 7 cores, the eight had 71 to 204 MiB and no victim over 50. The lab took flooders for honest peers, and no longer does.

## The choice

| option | why not, or why |
|---|---|
| Decode the first kilobytes, and refuse a bloated proof unread | Not built. A well-formed forgery with a megabyte of bytes costs the same, and the window has been sent by then. |
| Ban an address that sends junk | Not built. It lets an attacker shut out everyone behind the same NAT. |
| **Fine the identity, and ration new identities** | A fine is time during which the sender's streams go unread, so it costs the victim nothing. |

- What no honest sender does, an oversized frame or an invalid write, costs 5 s. "Busy" costs 10 ms more each time in a row, plus the bytes, and at most half a second.
- Fines come too late for what was read meanwhile, so a new stream has eight writes read at once until one is accepted.
- A new identity sheds its fines, but needs a handshake, or a key derivation for datagrams. Both are rationed (`transport/site`). Nothing is held against an address: when the common
  allowance is spent, those that have taken little have a reserve.

We expected that to be all. But replays are valid and draw no fine: on 7 cores 26,000 a second still arrived, since every victim allowed each attacker 500 a second.
Strangers' proofs now have a pool of 50 a second, and a sender that has brought nothing new 500 times running gets 100.

| | before (`9809491`), one run | after (`c1289f8`), three | stronger attackers (`d885118`), one run |
|---|---|---|---|
| read p99, ms: calm | 10.4 | 6.5, 6.3, 10.1 | 7.9 |
| during the flood | 48.1 | 5.0, 4.4, 4.9 | 7.2 |
| damaged blocks | 55.8 | 6.5, 6.1, 5.8 | 8.7 |
| largest peer, MiB | 192, attackers included | 42, 42, 43 | 47 |
| proofs delivered, a second | 59,000 | 19,000, 17,000, 16,000 | 28,000 |

The attackers ask for 1,040,000 proofs a second in every column. They skip shots while many are unanswered, so a fine also ties up their slots, which a real attacker would not allow.
For the last column we gave each new identity slots of its own, by a change that is not kept. "Delivered" counts an oversized proof that timed out, so it is a little high.

## A flood against `--max-bandwidth`

Only long replies gave way, so short ones could pass the limit and run up a debt without end. Short replies now get three quarters of the limit. Beyond that datagrams are dropped and streams wait;
neighbours and stewards may overdraw. One peer limited to 100 kB/s, asked for over 6,000 heads a second for 10 s, one run each:

| | replies, kB/s without packet headers | a read 2 s later |
|---|---|---|
| before | 321 | refused |
| after | 40 | 1 ms |

The first version would have let a flood get an honest peer evicted. Stewards audit as strangers, and one whose datagrams were dropped while its stream got through would have seen a staller.
Found by reading. A request that had to wait is now answered "busy", which an audit excuses.

## A siege, at ten times what can be checked

The attackers above never came near ten times what 32 cores could check. In [`siege.toml`](../docs/scenarios/siege.toml) the ten or eleven victims share **one** core, which checks 28,400 proofs a second (`BenchmarkVerify`, cohort known).
The attacker has other cores, a public address, and packets built beforehand, and waits for no reply. It attacks as a seated peer and as ever-new strangers, with each kind of proof for 10 s, while a dead peer is repaired.

A stream cannot be made to take that rate: it is kept full, and the victim reads what it likes. Datagrams can, but no proof fits in one, so they hold the first kilobyte of one. The host was busy, and a row is one run unless it says otherwise.

| 500 reads and 60 writes a second; the calm p99 is 7 to 12 ms | datagrams sent, a second | proofs written to streams, a second, at most | read p99 in the siege, ms | writes missed, of 3,019 |
|---|---|---|---|---|
| before | 293,000 to 326,000 | 84,000 | half of all reads missed | 2,260 |
| after, three runs | 237,000 to 298,000 | 11,000 | 356; 1,147; and in the third, 11% missed | 918; 1,480; 2,253 |
| after, with half the honest load | 292,000 to 299,000 | 11,000 | 274; no miss | 158 of 1,485 |
| after, streams and few datagrams, three runs | 1,200 | 14,000 | 31; 25; 56, when the calm was 16 | 0 |
| the same from 256 addresses, two runs | 1,200 | 185,000 | 385; 639 | 984; 1,833 |

Repair finished in every run. The victims answered 1,000 to 2,000 bad proofs a second in each row but the first, where it was 3,500.

**What broke.** A junk datagram was opened, decoded and answered, since fines were only for streams. And one address could have the whole common allowance of new identities, at every victim.
Now the sender of a junk datagram is forgotten, so it is a stranger again, and an address that has sent junk gets few new identities for 30 s. Callers who are already known there lose nothing.
One address got 9 to 12 handshakes a second from all the victims together, for up to 1,300 dials.

**The target is missed.** By stream from one address, reads stay within 200 ms and every write is saved, but p99 is a little over twice the calm plus 10 ms.
Most of that is in the 10 s of replays, at 53 to 78 ms. We blamed the repair, but without a siege it left p99 at 8 ms. Our guess now, untested, is that each replay that is accepted opens the stream's window wide again.
By datagram, about 40% of the victims' time goes on taking junk from the kernel and dropping it, a microsecond or two a packet, and the rest is not enough. Allowances are for each peer, so eleven on one core are worse off than any real one.

We did not build a filter in the kernel. It could go only by address, which can be forged, and these datagrams are 2.6 Gbit/s: a volunteer's link would have been full long before.

## What is left

- Handshakes from private addresses are not rationed. In `flood.toml` they are 6% of a victim's CPU.
- Over a hundred addresses, or forged ones for datagrams, drain the reserve too. The victim's CPU stays bounded, and those who are connected are unharmed, but newcomers compete with the flood.
- So does a newcomer at the attacker's own address, or at one that it forges. Nothing tells the two apart.
- Handshakes, TCP's acknowledgements and fragments that are asked for again are not counted against `--max-bandwidth`.
