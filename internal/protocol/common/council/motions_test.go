package council_test

import (
	"cmp"
	"errors"
	"reflect"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The liar answers first. It takes every vote, keeps it to itself, and shows a ledger of its own making.
func TestALyingStewardCanNeitherDropAVoteNorKeepOneForLater(t *testing.T) {
	net := prooftest.New(3, 4)
	state, liar, voter := ledger.New(net.Genesis), net.Stewards[3].Key(), net.Stewards[0]
	apply := func(tx *record.Tx) error {
		checked, err := tx.Check(net.Genesis)
		if err != nil {
			t.Fatal(err)
		}
		state.Begin(net.Now)
		defer state.End()
		return state.Apply(checked)
	}
	var seen []*record.Tx
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		submit, isSubmit := request.(*wire.Submit)
		switch {
		case isSubmit && to.ID == liar:
			seen = append(seen, &submit.Tx)
			return new(wire.Done), 0
		case to.ID == liar:
			return &wire.Motions{Serial: 1 << 62}, 0
		case !isSubmit:
			return &wire.Motions{Open: state.Motions(), Serial: state.Serial(voter.Key(), record.KindVote)}, time.Millisecond
		}
		seen = append(seen, &submit.Tx)
		if apply(&submit.Tx) != nil {
			return wire.Fail(wire.ErrMissing), time.Millisecond
		}
		return new(wire.Done), time.Millisecond
	})

	// Which steward is asked first is left to chance, so each vote is tried often enough to meet the liar.
	for i := range byte(record.MaxOpenVotes - 1) {
		heir := proof.Hash{i}
		seen = nil
		_, err := council.Vote(link, net.Verifier(), voter, &record.Vote{Motion: record.Motion{Action: record.RemoveInviter, Subject: heir}})
		if err == nil {
			t.Fatal("a vote to remove a key that is no inviter was confirmed")
		}
		if refused := seen[0]; refused.Serial > state.Serial(voter.Key(), record.KindVote) {
			t.Fatalf("after %q the vote could still be handed in", err)
		}
		if !errors.Is(err, wire.ErrMissing) && !errors.Is(err, council.ErrUnconfirmed) {
			t.Errorf("the voter is told neither why it was refused, nor that it is in doubt: %v", err)
		}
		voters, err := council.Vote(link, net.Verifier(), voter, &record.Vote{Motion: record.Motion{Action: record.AddInviter, Subject: heir}})
		if err != nil || len(voters) != 1 || len(state.Motions()) != int(i)+1 {
			t.Fatalf("voters %v, %d open motions: %v", voters, len(state.Motions()), err)
		}
	}
}

// The steward that is asked first has the vote applied, and is slow to say so. The next then refuses it as a repeat.
func TestAVoteThatHasCountedIsNotReportedAsRefused(t *testing.T) {
	net := prooftest.New(3, 4)
	motion, voter := record.Motion{Action: record.AddInviter}, net.Stewards[0]
	shown := new(wire.Motions)
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if _, isSubmit := request.(*wire.Submit); !isSubmit {
			return shown, time.Millisecond
		}
		if shown.Serial > 0 {
			return wire.Fail(wire.ErrMissing), time.Millisecond
		}
		shown = &wire.Motions{Open: []record.OpenMotion{{Motion: motion, Voters: []proof.Key{voter.Key()}}}, Serial: 1}
		return nil, rpctest.Never
	})
	if voters, err := council.Vote(link, net.Verifier(), voter, &record.Vote{Motion: motion}); err != nil || len(voters) != 1 {
		t.Errorf("voters %v: %v", voters, err)
	}
}

// A vote times out while the ledger stands still, so it is taken back. That is applied only when the steward has voted again.
func TestAVoteIsNotCalledCarriedBecauseAnEarlierOneWasTakenBack(t *testing.T) {
	net := prooftest.New(3, 4)
	state, voter := ledger.New(net.Genesis), net.Stewards[0]
	var waiting []*record.Tx
	stalled := true
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		submit, isSubmit := request.(*wire.Submit)
		if !isSubmit {
			return &wire.Motions{Open: state.Motions(), Serial: state.Serial(voter.Key(), record.KindVote)}, time.Millisecond
		} else if stalled {
			waiting = []*record.Tx{&submit.Tx}
			return wire.Fail(wire.ErrBusy), time.Millisecond
		}
		state.Begin(net.Now)
		defer state.End()
		var err error
		for _, tx := range append(waiting, &submit.Tx) {
			checked, _ := tx.Check(net.Genesis)
			err = state.Apply(checked)
		}
		if err != nil {
			return wire.Fail(wire.ErrMissing), time.Millisecond
		}
		return new(wire.Done), time.Millisecond
	})
	vote := &record.Vote{Motion: record.Motion{Action: record.AddInviter, Subject: proof.Hash{1}}}
	if _, err := council.Vote(link, net.Verifier(), voter, vote); !errors.Is(err, council.ErrUnconfirmed) {
		t.Fatalf("while the ledger stands still: %v", err)
	}
	stalled = false
	if voters, err := council.Vote(link, net.Verifier(), voter, vote); err != nil || len(voters) != 1 || len(state.Motions()) != 1 {
		t.Errorf("the voter is told of the open votes %v, with the error %v, and %d motions are open", voters, err, len(state.Motions()))
	}
}

// Two commands of one steward run at once, and the other's vote is applied first.
func TestAVoteIsNotCalledCarriedBecauseAnotherHasOvertakenIt(t *testing.T) {
	net := prooftest.New(3, 4)
	shown := new(wire.Motions)
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if submit, isSubmit := request.(*wire.Submit); isSubmit {
			shown = &wire.Motions{Serial: submit.Tx.Serial + 1}
			return wire.Fail(wire.ErrMissing), time.Millisecond
		}
		return shown, time.Millisecond
	})
	if voters, err := council.Vote(link, net.Verifier(), net.Stewards[0], &record.Vote{Motion: record.Motion{Action: record.AddInviter}}); !errors.Is(err, council.ErrUnconfirmed) {
		t.Errorf("voters %v: %v", voters, err)
	}
}

func TestAVoteWaitsForASlowLedgerUntilItIsTimeToTakeItBack(t *testing.T) {
	net := prooftest.New(3, 4)
	motion, voter, start := record.Motion{Action: record.AddInviter}, net.Stewards[0], net.Now.Std()
	for stall, confirmed := range map[time.Duration]bool{30 * time.Second: true, time.Hour: false} {
		var link rpc.Link
		var first, last *record.Tx
		link = rpctest.NewLink(start, time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if submit, isSubmit := request.(*wire.Submit); isSubmit {
				first, last = cmp.Or(first, &submit.Tx), &submit.Tx
				return wire.Fail(wire.ErrBusy), wire.SubmitWait
			} else if link.Now().Sub(start) < stall {
				return new(wire.Motions), time.Millisecond
			}
			return &wire.Motions{Open: []record.OpenMotion{{Motion: motion, Voters: []proof.Key{voter.Key()}}}, Serial: first.Serial}, time.Millisecond
		})
		_, err := council.VoteBy(link, net.Verifier(), voter, &record.Vote{Motion: motion}, start.Add(time.Minute))
		if takenBack := !reflect.DeepEqual(first, last); (err == nil) != confirmed || takenBack == confirmed || link.Err() != nil {
			t.Errorf("a stall of %v gives %v after %v, and taken back is %v", stall, err, link.Now().Sub(start), takenBack)
		}
	}
}

// The ledger shows the vote's serial and no open motion, as it does when another vote had that serial, or the council has changed.
func TestAMotionIsCarriedOnlyIfItsEffectIsSeen(t *testing.T) {
	net := prooftest.New(3, 4)
	subject := proof.Key{7}
	for _, action := range []record.Action{
		record.Nominate, record.Pardon, record.Evict, record.AddInviter, record.RemoveInviter,
		record.CancelInvitation, record.WriteOff, record.SetQuota, record.RaiseLevel, record.Acknowledge, record.AcceptClocks,
	} {
		shown := new(wire.Motions)
		link := rpctest.NewLink(net.Now.Std(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch m := request.(type) {
			case *wire.Submit:
				shown = &wire.Motions{Serial: m.Tx.Serial}
				return new(wire.Done), time.Millisecond
			case *wire.AskLedger:
				return &wire.Ledger{Successions: make([]proof.Succession, 1), Levels: new(wire.LevelReport)}, time.Millisecond
			case *wire.ListInvitations:
				if action == record.RemoveInviter {
					return &wire.Invitations{Inviters: []proof.Key{subject}}, time.Millisecond
				}
				return new(wire.Invitations), time.Millisecond
			case *wire.ListPeers:
				return new(wire.Peers), time.Millisecond
			case *wire.FetchCollection:
				return new(wire.Collections), time.Millisecond
			}
			return shown, time.Millisecond
		})
		motion := record.Motion{Action: action, Subject: proof.Hash(subject), Stewards: net.Genesis.Stewards, Level: record.Level5, Bytes: 1}
		if voters, err := council.Vote(link, net.Verifier(), net.Stewards[0], &record.Vote{Motion: motion}); !errors.Is(err, council.ErrUnconfirmed) {
			t.Errorf("%v: voters %v: %v", action, voters, err)
		}
	}
}

func TestAVoteForACarriedMotionIsNotCalledWithdrawn(t *testing.T) {
	net := prooftest.New(3, 4)
	voter, motion := net.Stewards[0], record.Motion{Action: record.AddInviter, Subject: proof.Hash{7}}
	for want, shown := range map[error]*wire.Motions{
		council.ErrNoVote:      {}, // it was carried before the command began
		council.ErrUnconfirmed: {Open: []record.OpenMotion{{Motion: motion, Voters: []proof.Key{voter.Key()}}}},
	} {
		link := rpctest.NewLink(net.Now.Std(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch m := request.(type) {
			case *wire.Submit:
				shown = &wire.Motions{Serial: m.Tx.Serial}
				return new(wire.Done), time.Millisecond
			case *wire.ListInvitations:
				return &wire.Invitations{Inviters: []proof.Key{proof.Key(motion.Subject)}}, time.Millisecond
			}
			return shown, time.Millisecond
		})
		if _, err := council.Vote(link, net.Verifier(), voter, &record.Vote{Motion: motion, Withdraw: true}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
