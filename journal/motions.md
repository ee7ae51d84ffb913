# Motions: what the stewards' operators decide

**What ships.** One kind of transaction, a vote, by which a steward's operator supports a motion or takes that back. Over two thirds carry it. There are eight motions:
nominate a council, evict a peer, pardon one, add an inviter, remove one, cancel an invitation, [write off a gap, and acknowledge a loss](gaps.md#when-to-stop-looking). The ledger keeps the inviters, and the genesis names only the first.
An inviter can cancel its own invitations alone. [The commands](../docs/operating.md#votes-of-the-stewards) are in the operator's guide.

## The problem

At 753a175 nothing could be undone. An eviction was for good, even a wrong one. The inviters were part of the genesis, so a stolen key meant a new network, and a leaked invitation with 2,000 uses had to be waited out.
The one thing that stewards could vote on, a new council, had a transaction and a table of its own. Its serial number came from the voter's clock, so one vote cast with a clock set far ahead would have blocked all later ones (by reading the code).

## Options

None but the last was built, and nothing here was timed.

| | verdict |
|---|---|
| A transaction and a count of votes for each decision | Six copies of the same thing, and more to come. |
| Operators pass one file around, sign it, and one hands it in | No open votes in the ledger. But people must then find each other, and a signature cannot be taken back. |
| One steward proposes, and the others vote on its number | A step more, and a vote on "number 7" does not say what it is for. |
| **A vote names the whole motion, and equal motions add up** | Every operator runs the same command, in any order. It is how nominations already worked. |

A new motion needs an action in [`record`](../internal/wire/record/motion.go), a case in [`enact`](../internal/protocol/steward/ledger/motions.go), and a command.

## No vote counts twice, or late

| what could go wrong | what stops it |
|---|---|
| A counted vote is sent again | Each has a serial that must exceed the steward's last. The command asks a quorum for that number and adds the time to it, so a wrong clock blocks no vote, and no two votes share a serial ([archive-53](bugs/archive-53.md)). |
| A vote that was refused, say a fourth for a pardon, is kept and sent after the peer's next eviction | The command uses up the serial of a vote that is refused or unconfirmed, with one that does nothing. If that fails too, the steward's next vote does it. |
| Open votes outlive their occasion, as when an audit evicts the peer first | After each block the ledger drops the motions that would have no effect. A new council starts with none. |
| The fork for which a peer was pardoned is reported again | A pardon covers every term up to its own time, and ends those in which the peer still sits. |
| One steward fills the ledger with votes | It may have 32 open, of which one may be a nomination. So all of them fit in one message. |
| A steward takes a vote and drops it | The command gives it to all of them, and reports success only when a quorum shows it. |

Votes do not expire. They are few, `motions` shows them, and an expiry would have been one more timer with nothing to derive it from.

We first used up only the serials of votes that had been refused. A test with a lying steward showed that it can answer "done" to a vote that the others would refuse, and so keep it.

## Invitations

An invitation is made offline, because the founder must invite before any steward runs. So the ledger first hears of one when it is used or cancelled, and can list no others.
For the same reason it cannot tell whose an unseen invitation is. It notes which inviter cancelled it, and honours that only if the invitation turns out to be that inviter's.

Removing an inviter stops all of its invitations, and leaves those whom it has admitted. Evicting them all with it would let one vote empty cohorts at once.

## Known weaknesses

- A cancelled invitation that was never used is remembered for good, since its expiry is unknown. So an inviter may cancel only 1,024 such, and then needs the stewards' vote.
- Peers admitted with a stolen key are evicted one motion at a time.
