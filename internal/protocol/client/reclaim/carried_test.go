package reclaim_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// prunedByItsOwner returns a desk whose letter has an order to prune its oldest revision.
func prunedByItsOwner(t *testing.T) (d *desk, kept proof.Revision) {
	d = newDesk(t)
	d.does(d.network.Owner, letter, proof.Change{})
	kept = d.does(d.network.Owner, letter, proof.Change{})
	d.does(d.network.Owner, letter, proof.Change{HideBelow: kept})
	return d, kept
}

// restates has a key cancel a new delete of the letter, and so restate all earlier orders.
func (d *desk) restates(key proof.Secret) {
	d.does(writer, letter, proof.Change{Deleted: true})
	s := d.sweep(letter)
	d.signer, s.Writer = key, key.Key()
	if n, err := s.Cancel(func(k proof.Key, _ proof.Time) bool { return k == writer.Key() }); n != 1 || err != nil {
		d.Fatal(n, err)
	}
	d.signer = d.network.Owner
}

// isErasable reports whether members would let anything of the letter be erased.
func (d *desk) isErasable() bool {
	return d.sweep("").Rules.Erasable(letter, retention.Standing(d.logs[letter])).Term > 0
}

func TestAGrantRevivesNoOrderThatItsKeyHasRestated(t *testing.T) {
	d, _ := prunedByItsOwner(t)
	if d.restates(writer); !d.isErasable() {
		t.Fatal("the owner's order has not stayed in force")
	}
	granted := *d.entry
	d.entry.Writers, d.entry.Scopes = nil, nil
	if err := d.sweep("").Disown(writer.Key(), false); err != nil {
		t.Fatal(err)
	}
	if *d.entry = granted; d.isErasable() {
		t.Error("the void order is in force again")
	}
}

func TestMembersGoByNoOrderThatIsListedAsVoid(t *testing.T) {
	for name, arrange := range map[string]func(*desk){
		"the recovery key has restated it": func(d *desk) {
			recovery := prooftest.Secret("recovery")
			d.entry.Recovery = &proof.Grant{Writer: recovery.Key()}
			d.restates(recovery)
			d.entry.Successor = writer.Key()
		},
		"a writer and then the owner have": func(d *desk) {
			d.restates(writer)
			d.restates(d.network.Owner)
			d.entry.Writers, d.entry.Scopes = nil, nil
		},
	} {
		d, _ := prunedByItsOwner(t)
		arrange(d)
		if orders, _, _ := d.sweep("").Orders(); len(orders) != 1 || !orders[0].Void || d.isErasable() {
			t.Errorf("%s: the orders are %+v, and members would erase: %v", name, orders, d.isErasable())
		}
	}
}

func TestTheRecoveryKeyFinishesNoErasureThatIsNotDue(t *testing.T) {
	d, kept := prunedByItsOwner(t)
	recovery := prooftest.Secret("recovery")
	d.entry.Recovery, d.entry.Retention.Period = &proof.Grant{Writer: recovery.Key()}, proof.Duration(24*time.Hour)
	s := d.sweep(letter)
	d.signer, s.Writer = recovery, recovery.Key()
	s.BegunErasure = func(string, proof.Revision) (proof.Revision, error) { return kept, nil }
	if n, err := s.Cancel(nil); n != 1 || !errors.Is(err, quorum.ErrUnknown) || d.contents(letter) != 4 {
		t.Errorf("%d orders are cancelled, and %d revisions left: %v", n, d.contents(letter), err)
	}
}

func TestAnOrderGivenAfterAnAcceptedGapIsCarriedOut(t *testing.T) {
	for _, c := range []struct{ accepted, orderedSince bool }{{true, true}, {false, true}, {true, false}} {
		d := newDesk(t)
		old := d.does(writer, letter, proof.Change{})
		if !c.orderedSince {
			d.does(writer, letter, proof.Change{HideBelow: old.Next()})
		}
		d.gap.To = d.network.NextTerm()
		d.cohort = d.network.Seat(proof.Prefix{})
		if d.does(writer, letter, proof.Change{}); c.orderedSince {
			d.does(writer, letter, proof.Change{HideBelow: old.Next()})
		}
		s := d.sweep("")
		s.SawGap = func() bool { return !c.accepted }
		r, err := s.Run()
		log := d.logs[letter]
		if want := c.accepted && c.orderedSince; err != nil || log[len(log)-1].Revision().After(old) != want || len(r.Kept) == 0 != want {
			t.Errorf("%+v: a sweep gives %+v, %v", c, r, err)
		}
	}
}
