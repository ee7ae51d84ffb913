package reclaim_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const letter = "letter"

// A desk is a shelf that also has a plain block, and whose revisions are signed by any key and stamped a millisecond apart.
type desk struct {
	*shelf
	entry    *record.Collection
	signer   proof.Secret
	failures []error // of the next writes
}

func newDesk(t *testing.T) *desk {
	network := prooftest.New(3, 4)
	s := &shelf{T: t, network: network, cohort: network.Seat(proof.Prefix{}), logs: map[string][]proof.Verified{}}
	d := &desk{shelf: s, entry: &record.Collection{Owner: network.Owner.Key(), Writers: []proof.Key{writer.Key()}}, signer: network.Owner}
	d.entry.Retention.Chosen, d.entry.Scopes = true, []record.Scope{{Writer: writer.Key(), Prunes: true}}
	return d
}

var writer = prooftest.Secret("writer")

func (d *desk) sweep(only string) *reclaim.Sweep {
	rules := retention.Rules{Entry: d.entry, Timing: &d.network.Genesis.Timing, Date: d.network.Now.Add(proof.Duration(time.Hour))}
	return &reclaim.Sweep{Collection: d, Layout: d, Rules: rules, Scope: record.Scope{Prunes: true}, Only: only}
}

func (d *desk) Chunk(name string) (id, of string) {
	if name == letter {
		return "", ""
	}
	return d.shelf.Chunk(name)
}

func (*desk) Holds(string, proof.Revision) (bool, error) { return true, nil }

func (d *desk) Write(name string, change proof.Change, _ proof.Revision) (err error) {
	if len(d.failures) > 0 {
		err, d.failures = d.failures[0], d.failures[1:]
		return err
	}
	d.save(name, change, d.network.Stamp)
	return nil
}

func (d *desk) save(name string, change proof.Change, stamp func(...*proof.Proof)) proof.Revision {
	var data []byte
	if d.seq++; !change.Deleted {
		data = []byte("content")
	}
	p, owner := d.cohort.Propose(name, d.seq, data), d.network.Owner
	change.Size, change.Content = p.Size, p.Content
	if p.Change = change; d.signer.Key() != owner.Key() {
		p.Grant = proof.Delegate(p.Network, owner.Key(), owner, nil, d.signer.Key(), proof.MayPrune)
	}
	p.Sign(d.signer)
	proven := d.cohort.Prove(p)
	d.network.Now++
	stamp(proven)
	v, err := d.network.Verifier().Verify(proven, 2*d.network.Now)
	if err != nil {
		d.Fatal(err)
	}
	d.logs[name] = slices.DeleteFunc(slices.Insert(d.logs[name], 0, v), func(v proof.Verified) bool { return change.KeepFrom.After(v.Revision()) })
	return p.Revision
}

func (d *desk) does(key proof.Secret, name string, change proof.Change) proof.Revision {
	d.signer = key
	defer func() { d.signer = d.network.Owner }()
	return d.save(name, change, d.network.Stamp)
}

func (d *desk) contents(name string) (n int) {
	for _, v := range d.logs[name] {
		if !v.Proof().Proposal.Deleted {
			n++
		}
	}
	return n
}

func TestOrdersThatACancelLeavesKeepTheirKeysAndDates(t *testing.T) {
	for seed := range uint64(30) {
		d, random, story := newDesk(t), rand.New(rand.NewPCG(seed, 0)), ""
		keys := []proof.Secret{d.network.Owner, writer}
		listed := func() []reclaim.Waiting {
			orders, _, _ := d.sweep("").Orders()
			for i := range orders {
				orders[i].Due, orders[i].Void, orders[i].Bytes = 0, false, 0
			}
			return orders
		}
		d.does(writer, letter, proof.Change{})
		for range 12 {
			by, log := random.IntN(2), d.logs[letter]
			op := "wdppcc"[random.IntN(6)]
			switch story += fmt.Sprintf(" %c%d", op, by); op {
			case 'w', 'd':
				d.does(keys[by], letter, proof.Change{Deleted: op == 'd'})
			case 'p':
				d.does(keys[by], letter, proof.Change{Deleted: log[0].Proof().Proposal.Deleted, HideBelow: log[random.IntN(len(log))].Revision()})
			case 'c':
				since, anyKey := d.network.Now-proof.Time(random.IntN(6)), random.IntN(2) == 0
				chosen := func(k proof.Key, stamped proof.Time) bool { return stamped >= since && (anyKey || k == keys[by].Key()) }
				before := listed()
				want := slices.DeleteFunc(slices.Clone(before), func(o reclaim.Waiting) bool { return chosen(o.Writer, o.Stamped) })
				for _, count := range []int{len(before) - len(want), 0} {
					if n, err := d.sweep(letter).Cancel(chosen); n != count || err != nil || !slices.Equal(listed(), want) {
						t.Fatalf("seed %d,%s: %d of %d are cancelled (%v), which leaves\n%+v, and not\n%+v", seed, story, n, count, err, listed(), want)
					}
				}
			}
		}
	}
}

func TestAnOrderThatWasOnceVoidNeverErases(t *testing.T) {
	d := newDesk(t)
	d.does(d.network.Owner, letter, proof.Change{})
	d.does(writer, letter, proof.Change{Deleted: true})
	granted := *d.entry
	d.entry.Writers, d.entry.Scopes = nil, nil
	if err := d.sweep("").Disown(writer.Key(), false); err != nil {
		t.Fatal(err)
	}
	*d.entry = granted
	if orders, _, _ := d.sweep("").Orders(); len(orders) != 1 || !orders[0].Void || orders[0].Writer != writer.Key() {
		t.Errorf("the orders are %+v", orders)
	}
	if r, err := d.sweep(letter).Run(); err != nil || d.contents(letter) != 1 || len(r.Kept) != 1 {
		t.Errorf("an erasure must keep the block and say so, and gives %+v, %v", r, err)
	}
}

func TestAnOwnersOrderIsVoidWithItsKeyWhoeverHasRestatedIt(t *testing.T) {
	d := newDesk(t)
	pruned := d.does(d.network.Owner, letter, proof.Change{})
	first := d.does(d.network.Owner, letter, proof.Change{})
	d.does(d.network.Owner, letter, proof.Change{HideBelow: first})
	d.does(writer, letter, proof.Change{Deleted: true})
	d.signer = writer
	if n, err := d.sweep(letter).Cancel(func(k proof.Key, _ proof.Time) bool { return k == writer.Key() }); n != 1 || err != nil {
		t.Fatal(n, err)
	}
	d.entry.Successor = writer.Key()
	if r, err := d.sweep("").Run(); err != nil || d.logs[letter][len(d.logs[letter])-1].Revision() != pruned {
		t.Errorf("the oldest revision is erased by %+v, %v", r, err)
	}
}

func TestNoSweepSavesAnUnanchoredRevisionAgain(t *testing.T) {
	d := newDesk(t)
	d.does(writer, letter, proof.Change{})
	d.does(writer, letter, proof.Change{HideBelow: d.does(writer, letter, proof.Change{})})
	late := d.save(letter, proof.Change{}, func(...*proof.Proof) {})
	r, err := d.sweep("").Run()
	_, refusal := d.sweep(letter).Cancel(nil)
	if err != nil || len(r.Kept) == 0 || !errors.Is(refusal, quorum.ErrRefused) || d.logs[letter][0].Revision() != late {
		t.Errorf("a sweep gives %+v, %v, and a cancel %v", r, err, refusal)
	}
}

func TestACancelThatMayHaveBeenSavedSaysSo(t *testing.T) {
	for _, first := range []error{quorum.ErrUnknown, errors.Join(quorum.ErrUnknown, wire.ErrQuota)} {
		d := newDesk(t)
		d.does(writer, letter, proof.Change{})
		d.does(writer, letter, proof.Change{Deleted: true})
		d.failures = []error{first, quorum.ErrRefused}
		if _, err := d.sweep(letter).Cancel(nil); !errors.Is(err, quorum.ErrUnknown) {
			t.Errorf("after %q it gives %v", first, err)
		}
	}
}

func TestAChunkThatIsNeededAgainCountsOnce(t *testing.T) {
	for _, failures := range [][]error{nil, {wire.ErrQuota}} {
		d := newDesk(t)
		first := d.does(writer, firstName, proof.Change{})
		d.does(writer, firstName, proof.Change{Deleted: true, HideBelow: first.Next()})
		d.does(writer, folder, proof.Change{})
		d.failures = failures
		for range 3 {
			if r, err := d.sweep("").Run(); err != nil || len(r.Kept) > 0 || r.Next != 0 {
				t.Errorf("a sweep gives %+v, %v", r, err)
			}
		}
		log := d.logs[firstName]
		if d.contents(firstName) != 2 || log[0].Proof().Proposal.Deleted || !retention.HiddenBelow(retention.Standing(log)).After(log[len(log)-1].Revision()) {
			t.Errorf("with the failures %v, a spare copy is under no order", failures)
		}
	}
}

func TestAnErasureThatIsDueAndNotMadeIsNamed(t *testing.T) {
	for why, arrange := range map[string]func(*desk, *reclaim.Sweep){
		"the level":   func(_ *desk, s *reclaim.Sweep) { s.PutOff = errors.New("level 7") },
		"the members": func(d *desk, _ *reclaim.Sweep) { d.failures = []error{wire.ErrRetained} },
	} {
		d := newDesk(t)
		d.entry.Retention.Period = proof.Duration(time.Second)
		d.does(writer, letter, proof.Change{})
		d.does(writer, letter, proof.Change{Deleted: true})
		s := d.sweep("")
		arrange(d, s)
		if r, err := s.Run(); err != nil || len(r.Kept) != 1 || d.contents(letter) != 1 {
			t.Errorf("when %s must keep it, a sweep gives %+v, %v", why, r, err)
		}
	}
}

func TestWithoutFinalLogsChunksAreErasedOnlyWithTheirWholeFolder(t *testing.T) {
	d := newDesk(t)
	d.does(writer, secondName, proof.Change{})
	d.does(writer, folder, proof.Change{})
	d.does(writer, folder, proof.Change{Deleted: true})
	for _, only := range []string{"", folder} {
		s := d.sweep(only)
		s.PutOff = errors.New("level 7")
		if r, err := s.Run(); err != nil || len(r.Kept) != d.contents(secondName) || len(r.Kept) == 0 != (only == folder) {
			t.Errorf("a sweep of %q gives %+v, %v", only, r, err)
		}
	}
}

func TestASweepWhoseClockIsAheadErasesWhatIsDue(t *testing.T) {
	d := newDesk(t)
	d.does(writer, letter, proof.Change{})
	kept := d.does(writer, letter, proof.Change{})
	d.does(writer, letter, proof.Change{HideBelow: d.does(writer, letter, proof.Change{HideBelow: kept})})
	d.failures = []error{wire.ErrRetained}
	r, err := d.sweep("").Run()
	if log := d.logs[letter]; err != nil || len(r.Kept) > 0 || log[len(log)-1].Revision() != kept {
		t.Errorf("%d revisions are left by %+v, %v", len(log), r, err)
	}
}
