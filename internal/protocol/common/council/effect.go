package council

import (
	"errors"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var errNoTrace = errors.New("no reply shows that such a motion has not been carried")

// seeEffect waits until a quorum shows what a motion asks for or, unless want is set, that it has not come about.
// Changes is how many successions there were before the vote.
// That a motion is no longer open proves nothing: the ledger also drops one that has become moot, and all at a change of council.
func seeEffect(link rpc.Link, v *proof.Verifier, m *record.Motion, changes int, want bool) error {
	subject, ledger := proof.Key(m.Subject), &wire.AskLedger{AfterReport: math.MaxUint64, WithLevels: true}
	switch m.Action {
	case record.Nominate:
		return see(link, v, want, ledger, func(l *wire.Ledger) bool {
			return slices.ContainsFunc(l.Successions[min(changes, len(l.Successions)):], func(s proof.Succession) bool {
				return (&record.Motion{Action: record.Nominate, Stewards: s.Stewards}).ID() == m.ID()
			})
		})
	case record.AddInviter, record.RemoveInviter:
		return see(link, v, want, new(wire.ListInvitations), func(page *wire.Invitations) bool {
			return slices.Contains(page.Inviters, subject) == (m.Action == record.AddInviter)
		})
	case record.CancelInvitation:
		return see(link, v, want, &wire.ListInvitations{From: m.Subject}, func(page *wire.Invitations) bool { return statusIn(page, m.Subject).Cancelled() })
	case record.SetQuota:
		return see(link, v, want, &wire.FetchCollection{Owner: subject}, func(page *wire.Collections) bool {
			return len(page.Collections) == 1 && page.Collections[0].QuotaBytes == m.Bytes
		})
	case record.RaiseLevel:
		return see(link, v, want, ledger, func(l *wire.Ledger) bool {
			return l.Levels != nil && (l.Levels.Now >= m.Level || l.Levels.Next == m.Level && l.Levels.From == m.Through)
		})
	case record.Evict:
		return see(link, v, want, &wire.ListPeers{After: justBefore(subject)}, func(page *wire.Peers) bool {
			return len(page.Peers) > 0 && page.Peers[0].ID == subject && page.Peers[0].Presence == record.Evicted
		})
	}
	if !want {
		return errNoTrace
	}
	// The other motions become moot only when nothing is left for them to do. So only a change of council voids them.
	return see(link, v, want, ledger, func(l *wire.Ledger) bool { return len(l.Successions) == changes })
}

// AwaitWitnesses waits until a quorum says that the peers hold the last decision. It gives ErrUnwitnessed otherwise.
// It must follow a quorum's word that the decision is in force, with the same council, so that an honest steward gives both.
func AwaitWitnesses(link rpc.Link, v *proof.Verifier) error {
	for range 2 { // long enough for the stewards to try again
		if see(link, v, false, &wire.AskLedger{AfterReport: math.MaxUint64}, func(l *wire.Ledger) bool { return l.Unwitnessed }) == nil {
			return nil
		}
	}
	return ErrUnwitnessed
}

// ErrUnwitnessed reports a decision that is in force, and that only the stewards' own disks may show.
var ErrUnwitnessed = errors.New("it is in force, but two thirds of the peers have yet to bear witness to it, " +
	"so it may be forgotten if the stewards are restored from backups; they go on trying")

// see waits until something is true of the replies of a quorum.
func see[R wire.Message](link rpc.Link, v *proof.Verifier, want bool, request wire.Message, holds func(R) bool) error {
	_, err := concur(link, v, request, func(reply R) bool { return holds(reply) == want }, func(R) proof.Hash { return proof.Hash{1} })
	return err
}

// justBefore returns the highest key that is below k.
func justBefore(k proof.Key) proof.Key {
	for i := len(k) - 1; i >= 0; i-- {
		if k[i]--; k[i] != 0xff {
			break
		}
	}
	return k
}
