package comet

import (
	"errors"
	"syscall"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// The steward's blocks leave six in office, and it is shown a later commit of seven.
func TestOnlyACouncilThatHasEndedOnThisDiskContradictsIt(t *testing.T) {
	for name, c := range map[string]struct {
		sizes                []int // of the councils, from the founders on
		behind, contradicted bool
	}{
		"it has missed a change and its reversal": {sizes: []int{6, 7, 6}, behind: true},
		"it has missed the last two of three":     {sizes: []int{7, 6, 7, 6}, behind: true},
		"it has applied both":                     {sizes: []int{6, 7, 6}, contradicted: true},
		"it has yet to replay the only change":    {sizes: []int{7, 6}, behind: true, contradicted: true},
		"a later change kept the keys":            {sizes: []int{7, 6, 6}, behind: true, contradicted: true},
	} {
		t.Run(name, func(t *testing.T) {
			net := networkOf(7)
			all := net.Genesis.Stewards
			for i := range all {
				all[i].Addrs, all[i].Consensus = all[0].Addrs, all[0].Consensus
			}
			net.Genesis.Stewards = all[:c.sizes[0]]
			var changes []proof.Succession
			for i, size := range c.sizes[1:] {
				s := proof.Succession{From: proof.Term(i + 2), Stewards: all[:size]}
				for seat, steward := range net.Stewards[:all[:c.sizes[i]].Quorum()] {
					s.Retiring.Add(seat, steward.Sign(s.Digest(net.Genesis.Network)))
				}
				changes = append(changes, s)
			}
			m := new(mortal)
			m.dead.Store(c.behind)
			e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, m)
			m.engine = e
			if err := e.Verifier.Follow(changes); err != nil {
				t.Fatal(err)
			}
			shown := report{all[1].Contact, commitEvidence(net, 9, 6, 5, 4, 3, 2, 1, 0)}
			e.screenCommits(diskOf(t, all[:6]), []report{shown})
			if got := e.Waiting().Wait == wire.WaitContradicted; got != c.contradicted || (shown.Commit == nil) != c.contradicted {
				t.Errorf("it reports two histories: %v, and discards the commit: %v", got, shown.Commit == nil)
			}
		})
	}
}

// An unreadableDB fails every read once a number of them have been made.
type unreadableDB struct {
	dbm.DB
	left *int
}

func (db unreadableDB) Get(key []byte) ([]byte, error) {
	if *db.left--; *db.left < 0 {
		return nil, syscall.EIO
	}
	return db.DB.Get(key)
}

// CometBFT's store panics on an error, and neither side of a poll would recover from that.
func TestAFailedReadDuringAPollEndsOnlyTheRun(t *testing.T) {
	net := networkOf(4)
	other := net.Genesis.Stewards[1].Contact
	for side, poll := range map[string]func(*Engine){
		"answering": func(e *Engine) { e.Handle(other.ID, new(wire.AskProgress)) },
		"comparing": func(e *Engine) { e.screenCommits(e.disk, []report{{other, commitEvidence(net, 9, 1, 2, 3)}}) },
	} {
		for good, left := 0, -1; left < 0; good++ { // each read in turn is the first to fail
			var ended error
			d := diskOf(t, net.Genesis.Stewards)
			d.fail, left = func(err error) { ended = err }, good
			for name, db := range d.dbs {
				d.dbs[name] = lenientDB{unreadableDB{db, &left}, &d.halter}
			}
			e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
			e.attach(d, nil)
			if poll(e); (good == 0 || left < 0) && !errors.Is(ended, errHalted) {
				t.Errorf("%s, after %d good reads: the run ends with %v", side, good, ended)
			}
		}
	}
}

// diskOf returns a disk in memory, on which a council is in office.
func diskOf(t *testing.T, council proof.Council) *disk {
	genesis := &types.GenesisDoc{ChainID: "test"}
	for _, s := range council {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: publicKey(s.ID), Power: votingPower})
	}
	d := &disk{dbs: map[string]dbm.DB{"state": dbm.NewMemDB(), "blockstore": dbm.NewMemDB()}}
	own, err := state.MakeGenesisState(genesis)
	if err == nil {
		err = d.states().Save(own)
	}
	if err != nil {
		t.Fatal(err)
	}
	return d
}
