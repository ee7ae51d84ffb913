# Seats by capacity

**What ships,** from level 5. A peer has points on the ring in proportion to its capacity, which is at most what its invitation vouches for. Cohorts are made small enough for small peers to hold one.
Growth that leaves peers without a seat splits them after a day. Members say where they are still copying, and moves wait for that. A peer claims what its line can serve, by measurement.
[Lots and candidates](seating.md) are as they were. Figures are **simulated** with `lanternlab capacity`, one seed each, unless marked.

## The problem

Volunteers offer from 50 GB to 20 TB. At level 4, a fleet of 1,000 with `50GB:60,500GB:20,2TB:10,10TB:10` refused writes when 5.4% of its disk was used. There were five causes, and each alone would have kept the figure low.

1. Weight stopped at 128 GiB.
2. Every peer had 16 points, so nobody could sit in much over twice the mean number of cohorts.
3. With a dozen seats for the mean peer, one seat is larger than a small peer's whole disk.
4. A peer could be two seats over its share for good, which for a small one is several times that share.
5. A peer claimed six hours of its line, which is 54 GB at 20 Mbit/s. The simulation leaves this one out.

## Who is a candidate

| | verdict |
|---|---|
| Several identities for a large disk | They could sit together, and each costs heartbeats. |
| Distance on the ring divided by weight | It needs no scale. But a small peer's 16 points would each reach a tenth of a cohort, and up to one in seven would be a candidate nowhere (calculated). |
| A fixed number of points for each GB | At today's 16 for 32 GiB, 100,000 peers of 1 TB would have 46 million. |
| Points for what is vouched for, whatever is claimed | Peers that claim little would fill the candidates with members who have no room. |
| **Points for capacity, at a price that follows the network** | Chosen. The price is a power of two, and a peer's points are always the first of one sequence, so a change keeps half of them. |

Equal peers on default invitations still have 16 each, so raising such a network's level changes no candidate.

## The odds of capture

A claim can only give up points and take the same ones back, which is no more than leaving and returning could do. What changes is the unit: p in [the table of odds](../docs/design.md) is now a share of capacity, and not of heads.
For k identities with a share p, a given cohort has three of them among its 14 candidates with a chance of at most 364 p³ (k−1)(k−2)/k², if no peer is a large part of the whole (calculated).

| in the fleet of 2,000 with 7.4 PB | p | f+1 are candidates of a given cohort | t are |
|---|---|---|---|
| twenty of 50 GB, which is 1% of the peers | 0.014% | 8e-10 | nearly 0 |
| twenty of the mean size | 1% | 0.03% | 0.00001% |
| three of 20 TB | 0.8% | 0.004% | never |
| twenty of 20 TB, which is 1% of the peers too | 5.4% | under 5% | under 0.06% |

So small invitations have become nearly harmless, and large ones dear. No design that fills large disks can avoid that, since a peer that holds 2% of the blocks sits in 2% of the cohorts.
Honest peers that claim less than was vouched for raise everybody else's p.
In the siege of 1,000 unequal peers, gangs with 1% of the capacity won at most one seat in a given target, and three in one that they picked after seeing their lots. That was two seeds of three days; we have not repeated the twenty years.

## How many cohorts, and how even

The cohorts are the fewest at which a peer in the second percentile of the invitations has a share of one seat, up to 131,072. Claims do not count, or a few liars could multiply the stewards' work by thirty.

The old test of a move was that the giver would still be fuller than the taker. A peer with a share of 1.2 seats and two seats never passes it. A move now also helps if the taker would be less full than the giver is.
A peer sheds when it is a sixth over its share, so the first disk fills at 86% or later. Under 5% rotation an hour among equal peers, that moves 7.25 seats for each departure, where `7df0df12` moved 7.07.

| peers | offers | used when the first disk is full | cohorts |
|---|---|---|---|
| 25 | `1TB:50,2TB:50` | 87% | 32 |
| 147 | `1TB:100` | 87% | 128 |
| 200 | `50GB:80,20TB:20` | 97% | 4,096 |
| 300 | `50GB:95,2TB:5` | 99% | 512 |
| 300 | `50GB:5,10TB:95` | 95% | 8,192 |
| 500 | `2GB:10,50GB:40,700GB:50` | 99% | 16,384 |
| 900 | `60GB:70,90GB:20,1TB:10` | 86% | 1,024 |
| 1,000 | `50GB:99,20TB:1` | 93% | 1,024 |

[The manual](../docs/scale.md#unequal-disks) has others. None of 24 mixes was under 85.8%, or took over a day and a half to seat.

## Growth

One doubling a week took 21 days to seat 400 equal peers. The week was there to keep visitors from splitting the cohorts, and dates from before cohorts could merge.
Now growth that leaves peers without a seat waits a day, and goes the whole way. So does a merge, after its week. Lesser growth still waits a week.
Splitting at once from 16 cohorts to 32,768 would give each founder 19,000 seats, so a cohort waits while a member has 256 and over four times its share. Some seats therefore move twice: growth copies what the founders had stored two or three times.

The ledger used to take a quarter of an hour to be enough for any seat. One of 31 GB takes hours, and seven such moves would leave a cohort with no member that has the bytes.
A wait in proportion to capacity would be far too long in an empty network, and still too short for a peer that is given 600 seats at once. So members report what they are copying. A liar's report holds a cohort up for a week at most.

## Tenure

Tenure recopied every seat about every 65 days. Since lots are for life, all that it still does is to end seats that were won by a luck which has passed.
So a peer of over 64 GiB serves again while it is among the nearest 28. It must have been among the nearest 14 once, so the odds of coming within reach in a year still bound it.
With 400 peers of 2 TB, of whom 5% are replaced each month, the first four months copied 61% of the store a month at level 4, and 18% now. The least possible is 5%. We have not traced the rest.

## What a line can serve

In a busy network 26 GB draw 6 Mbit/s, and in a quiet archive a terabyte draws one. No constant suits both, so the peer measures.
Each lease says what capacity its seats are the share of. It divides what readers and writers take by that, and claims what would take a third of its line.
Steering the claim up and down by the load alone would have needed no new field, but the ledger answers after hours, and such a loop would swing (reasoned).
The mean runs over as long as the line would need to hand the store over, so one day's rush does not move terabytes. Where every line is too busy, claims stop at three hours of the line.

A peer that is behind, and has over twice its share, gets a turn at once and sheds a seat in which it is behind. That still waits until the cohort is at rest, which after a storm is a quarter of an hour.

## What is not solved

- **A line is measured only once something has filled it for 15 s.** So a slow newcomer is seated first and relieved later, and a run as short as `world` sees little of that.
- **The ledger does not know which cohorts are hot.** A slow peer with one hot seat may shed others first.
- **Peers that share a disk each claim all of its free room,** unless they are given `--max-disk`.
- **One invitation still counts for 16 peers,** so a fleet that grows on one does not get the cohorts that it needs.
- **Operators are kept apart at up to twice a peer's share,** so a fleet with few operators uses less of its disk. The simulation has none.
