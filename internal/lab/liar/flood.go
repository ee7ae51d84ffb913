package liar

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A ProofKind is a kind of proof to flood with. Each is made from a true one.
type ProofKind string

const (
	Oversized    ProofKind = "oversized"     // 50,000 signers
	Bloated      ProofKind = "bloated"       // as many signers as fit in a message
	BadSignature ProofKind = "bad-signature" // sound but for its last vote, and never the same twice
	Replay       ProofKind = "replay"        // valid, and long since known
)

func (a *ProofKind) UnmarshalText(text []byte) error {
	all := []ProofKind{Oversized, Bloated, BadSignature, Replay}
	*a = ProofKind(text)
	if !slices.Contains(all, *a) {
		return fmt.Errorf("unknown proofs %q: want one of %v", text, all)
	}
	return nil
}

const (
	oversizedSigners = 50_000
	bloatedSigners   = proof.MaxBlockBytes / len(proof.Signature{})
	shotTimeout      = 2 * time.Second
	identityLife     = 250 * time.Millisecond
	reloadInterval   = 5 * time.Second
	volleyInterval   = 2 * time.Millisecond
)

// A Flood says what to send.
type Flood struct {
	Proofs    ProofKind
	Rate      int          // a second
	Strangers bool         // under a new identity four times a second
	From      netip.Prefix `json:",omitzero"` // if set, the flood is a siege from these addresses
}

// A Target is a true proof, and the peers that have the most reason to check it.
type Target struct {
	Proof   *proof.Proof
	Victims []proof.Contact
}

// A Flooder floods from within a peer.
type Flooder struct {
	Network  proof.Hash
	Identity proof.Secret
	Log      *slog.Logger
	Caller   rpc.Caller
	Targets  func() []Target // may be empty for a while

	// Delivered counts the proofs that a victim answered or, if oversized, hung up on.
	Delivered atomic.Uint64
	inFlight  atomic.Int64
}

// Run floods until ctx is done. It does not wait for replies, but it skips
// shots when very many are outstanding.
func (f *Flooder) Run(ctx context.Context, flood Flood) error {
	if flood.From.IsValid() {
		return f.besiege(ctx, flood)
	}
	var (
		targets []Target
		loaded  time.Time
		shots   uint64
	)
	for began := time.Now(); ctx.Err() == nil; {
		if len(targets) == 0 || time.Since(loaded) > reloadInterval {
			if found := f.Targets(); len(found) > 0 { // an unseated flooder keeps to its old victims
				targets = found
			}
			loaded = time.Now()
		}
		caller, retire, err := f.caller(flood)
		if err != nil {
			return err
		}
		for until := time.Now().Add(identityLife); time.Now().Before(until); time.Sleep(volleyInterval) {
			for due := uint64(time.Since(began).Seconds() * float64(flood.Rate)); shots < due; shots++ {
				f.shoot(caller, flood.Proofs, targets, shots)
			}
		}
		time.AfterFunc(shotTimeout, retire)
	}
	return nil
}

// caller returns what to flood through for the next moment, and how to be rid of it.
func (f *Flooder) caller(flood Flood) (rpc.Caller, func(), error) {
	if !flood.Strangers {
		return f.Caller, func() {}, nil
	}
	stranger, err := transport.New(transport.Config{Network: f.Network})
	return stranger, func() { stranger.Close() }, err
}

// padding takes no memory until it is read.
var padding [oversizedSigners]proof.Signature

func (f *Flooder) shoot(caller rpc.Caller, kind ProofKind, targets []Target, shot uint64) {
	maxInFlight := int64(4096)
	if kind == Oversized || kind == Bloated {
		maxInFlight = 16
	}
	if len(targets) == 0 || f.inFlight.Load() >= maxInFlight {
		return
	}
	target := targets[shot%uint64(len(targets))]
	victim := target.Victims[shot/uint64(len(targets))%uint64(len(target.Victims))]
	f.inFlight.Add(1)
	caller.Go(victim, kind.forge(target.Proof, shot), shotTimeout, func(_ wire.Message, err error) {
		f.inFlight.Add(-1)
		if err == nil || kind == Oversized && errors.Is(err, rpc.ErrUnreachable) {
			f.Delivered.Add(1)
		}
	})
}

// forge returns the n'th request of a flood.
func (a ProofKind) forge(sound *proof.Proof, n uint64) *wire.Publish {
	p := *sound
	switch a {
	case Oversized:
		p.Votes.Signatures = padding[:]
	case Bloated:
		p.Votes.Signatures = padding[:bloatedSigners]
	case BadSignature:
		// The low bytes of the scalar: the signature stays well formed, so only
		// the whole computation can tell. A stamp would betray the change sooner.
		p.Votes.Signatures, p.Stamp = slices.Clone(p.Votes.Signatures), nil
		scalar := p.Votes.Signatures[len(p.Votes.Signatures)-1][32:]
		binary.LittleEndian.PutUint64(scalar, binary.LittleEndian.Uint64(scalar)+n+1)
	}
	return &wire.Publish{Copy: wire.Copy{Proof: p}}
}
