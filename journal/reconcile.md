# Reconcile: finding what a neighbour has and we lack

**What ships.** Two members compare Merkle tries of their proofs, at a cost that follows the difference, and the one that asked pulls the proofs that it lacks. Bytes follow in a separate job, scarcest first.
A handover uses the same code against all the old members at once. The figures are from before `753a175`.

## The problem

Two members must find the difference between their sets of proofs at a cost that
follows the difference, not the sets. The other side may lie. And the same code
runs during a handover, while a cohort's writes wait for it.

## Options

Only the last was built. The figures for the others are arithmetic.

| method | a million equal items | against a liar |
|---|---|---|
| Send the list | about 70 MB | It is sound. |
| Bloom filter | about 1.2 MB at 1% error, and a scan | A false positive hides a revision, and a writer can aim for one. |
| Sums or XORs of hashes over ranges; invertible tables | tens of bytes | They are linear, so chosen items can be made to cancel. |
| **A Merkle trie, cut four bits at a time** | **45 bytes, measured** | It would need a collision of SHA-256. |

The trie has an item for each proof. Its key starts with its block id and goes on with its proposal hash. So a
cohort's prefix is a span of the trie, and one block with a million revisions
still spreads over it.

## What it costs

The benchmark `go test ./internal/protocol/peer/repair -run - -bench 'Million|CatchUp' -benchtime 3x` uses real
stores in memory, real proofs and encodings, and a simulated network. The bytes are
of both directions, without the transport's framing. Each figure is the mean of three.

| a million in common, and | bytes to find it | round trips, with the proofs | the same at 32 spans a request |
|---|---|---|---|
| nothing more | 45 | 1 | 1 |
| 1 more | 2,917 | 6.7 | 6.7 |
| 100 more | 171,900 | 7 | 15 |
| 10,000 more | 8,154,814 | 150 | 586 |

The first version compared 32 spans a request. The last column is why it is now 128.

| catching up at 50 ms | all bytes moved / bytes lost | proofs | then bytes |
|---|---|---|---|
| 20,000 of 4 KB | 1.59 | 1.25 s | 5.95 s |
| 500 of 64 KB | 1.036 | 0.1 s | 1.2 s |
| 30 of 1 MiB | 1.002 | 0.1 s | 0.4 s |
| 50 of 64 KB, 450 kept | 1.062 | 0.2 s | 0.2 s |

Those seconds are round trips alone: no bandwidth limit, no processor time. At
4 KB the overhead is the proof, 1.4 KB here, and the lists and surveys. Every
proof carries its charter again; sending it once a message is the obvious saving,
and has not been made.

## Several sources, some of them lying

A handover pulls from up to seven old members. Asking each for everything would
fetch each proof seven times. Asking one, then checking the rest, lets the first
set the pace. So each source's trie is walked by itself, and they share only a
table of who has been asked for which proof.

That table is the opening: a liar lists a proof, is asked for it, and never
answers. So a claim lasts one second. A source that misses that is *slow*: it gets
twenty seconds from then on, but its claims bind nobody. Simply failing it would
have been shorter, and an honest member on a bad link would then never finish.

A liar can also say that every span differs, all the way down. Checking that the
counts of the parts add up does not work, because an honest set changes while it
is walked. Instead a source may have 1,024 spans compared, and two more for each
proof that turns out to exist. For the same reason an item that we have pruned is
still fetched, and thrown away: anyone can invent the name of a pruned revision,
but not its proof. That is so only in a handover, since a round of reconciling is bounded by itself.

## Proofs first, bytes later

A pull moves no content. A proof without bytes is the store's durable queue, and
a separate job empties it. It surveys who holds a page of 512, which also shows
who is alive and how scarce each revision is, and then [fetches from those holders](storms.md).

Order is approximate, so that memory stays at one page: the seat whose last page
was scarcest goes next, each block's newest revision goes in a first pass, and
within a page the scarcest go first. A scarce revision late in a seat waits for
the pages before it.

## One direction only

A pull never pushes, so a lone holder is found only when someone happens to ask
it. Comparing with every neighbour in each period would cost six times the idle
traffic. Instead the side that is asked looks at the asker's count, and if that is
higher pulls back at once, at most once a seat in each period.
