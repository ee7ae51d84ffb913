# stewards-20: A peer was never told of its seats beyond the first 4,096

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reading. In a network that has shrunk about 300 times, the other cohorts would get no lease, and so could neither write nor merge.

**Cause.** A steward's reply to a heartbeat lists at most 4,096 seats, and there was no way to ask for the rest.

**Fix.** A peer that is sent a full list asks that steward for what follows, up to 131,072 seats, before it counts the reply.

**Cost.** A heartbeat has one more byte, in version 4 of the messages. No real peer has been run with so many seats.

**Test.** `TestAHeartbeatGathersMoreSeatsThanFitInAMessage` in `internal/protocol/peer/membership`, and `TestAPeerCanBeToldOfMoreSeatsThanFitInAMessage` in `internal/protocol/steward/ledger`.
