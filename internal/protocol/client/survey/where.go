package survey

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Whereabouts says who holds the newest revision of a block, and why the others do not.
type Whereabouts struct {
	Block    proof.BlockID  `json:"block"`
	Revision proof.Revision `json:"revision"`
	Term     proof.Term     `json:"term"`
	Cohort   []proof.Key    `json:"cohort"`
	Holders  []proof.Key    `json:"holders"`       // members that have just sent the proof, and matching bytes or a sample of them
	Missing  []Missing      `json:"missing"`       // the other members
	Gap      bool           `json:"gap,omitempty"` // lost terms may have held a newer revision
	// Former has, if no member holds the revision, those who have lately lost their seats and may still have it, and those who keep spare copies.
	Former []Missing `json:"former,omitempty"`
	// Deleted says that the revision is a tombstone, so that what is held is only the order to delete.
	Deleted bool `json:"deleted,omitempty"`
	// Unconfirmed says that fewer than t members vouch that nothing newer was saved.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// These are the revision's marks, as a read would give them. One that is too young for its stamp is neither anchored nor unanchored.
	Anchored   bool `json:"anchored"`
	Unanchored bool `json:"unanchored,omitempty"`
	Forked     bool `json:"forked"`

	Proof   *proof.Proof `json:"-"` // of that revision, if any member has sent it
	Content proof.Hash   `json:"-"` // of that revision, if any member has proved it
	Size    int          `json:"-"` // likewise
	Data    []byte       `json:"-"` // if holders were asked to send it, and one has
	// Unknown says that no holder was found, and that this proves no loss: some member is unheard, or the cohort still waits for earlier terms.
	Unknown bool `json:"-"`
	// CutShort says that the search itself has failed. More than f members were too slow or too busy,
	// or it found no holder and the call's own time ran out on a member that is known to be there.
	CutShort bool `json:"-"`
	// Doubtful says that all the holders could be lying, and that only samples of their bytes were checked.
	Doubtful bool `json:"-"`
}

// Doubts returns what is not known about the revision.
func (w *Whereabouts) Doubts() tally.Caveat {
	return tally.Caveat{Unconfirmed: w.Unconfirmed, Gap: w.Gap, Forked: w.Forked, Unanchored: w.Unanchored}
}

// Missing is a seat that has not shown a revision.
type Missing struct {
	Peer   proof.Key `json:"peer"`
	Reason string    `json:"reason"`
	// Unheard says that it may yet turn out to hold the revision. It has not answered, vouches for nothing, or is still fetching the bytes.
	Unheard bool `json:"unheard,omitempty"`
}

// Unheard returns the members, present or former, that may yet turn out to hold the revision.
func (w *Whereabouts) Unheard() (peers []proof.Key) {
	for _, m := range slices.Concat(w.Missing, w.Former) {
		if m.Unheard {
			peers = append(peers, m.Peer)
		}
	}
	return peers
}

// A showing is what one member sent when asked for its newest copy.
type showing struct {
	head   *wire.Head
	err    error          // why there is no head, or why its proof fails
	proven proof.Verified // zero if it sent no valid proof
	best   proof.Verified // the highest that it has proved in this answer or an earlier one
	lost   proof.Revision // the highest whose proof it says that it has lost
	sample *wire.Sample   // its answer, if it was asked for one
	sound  bool           // that sample matches the proof, or its word is taken in place of one
}

// WhereOptions adjust a search for holders. The zero value has every member send its newest copy.
type WhereOptions struct {
	Revision proof.Revision // look for this one and not the newest
	// NoBytes has each member hash its copy and send one leaf of it, of the asker's choosing, unless all that do so could be lying.
	// It saves a copy from each member, which for a folder would be seven times its size. It is off because a liar who keeps a part
	// of a block passes as often as the leaf falls in that part. Set it when many blocks are to be looked up. See journal/holding.md.
	NoBytes bool
	// NoSamples, with NoBytes, takes each member's word that it has the bytes of the proof that it shows. No disk then reads a copy.
	// It is off because it finds no rot. Set it for a first look at a large collection. See journal/check.md.
	NoSamples bool
	// LeaveDoubt does not ask for the bytes even then, and sets Doubtful. It is for a caller that must not have many copies come at once.
	// Its gain was not measured by itself. It is off because the caller must then settle the doubt, as the search of a folder does.
	// See journal/bugs/verdict-91.md.
	LeaveDoubt bool
	// Expected says that the block is known to exist, so that finding no holder is an answer and not an error.
	Expected bool
	// AskSilent asks even the members that were silent a moment ago, if no other holds the block. It finds a holder that has just come back.
	// It is off because each dead member then costs 3 s. Set it for one last question at the end of a search. See journal/bugs/verdict-782.md.
	AskSilent bool
}

// A Finder finds the holders of blocks. It looks up each cohort once, and waits once for each peer
// that is silent or too slow, so it is for one search through many blocks. It is safe for concurrent use.
// Only for a block that nobody else holds does it wait for such a peer again.
type Finder struct {
	Surveyor

	looked sync.Map // has each proof.Prefix whose cohort has been looked up
	alive  sync.Map // of each proof.Key that has been asked, whether it has ever answered
	failed sync.Map // of each proof.Key that has failed to answer, when it last did
	slow   sync.Map // has each proof.Key that has once been too slow
}

// An inquiry is what each member is asked, and how.
type inquiry struct {
	wire.Query
	floor     proof.Revision
	noSamples bool
	askSilent bool
}

func (s *Finder) route(link rpc.Link, block proof.BlockID) (*wire.Route, error) {
	if known := s.Routes.Known(block); known != nil {
		if _, fresh := s.looked.Load(known.Charter.Prefix); fresh {
			return &known.Route, nil
		}
	}
	route, err := s.Routes.Refresh(link, block, nil)
	if err == nil {
		s.looked.Store(route.Charter.Prefix, true)
	}
	return route, err
}

// Where has every member of a block's cohort show its copy, and checks them all.
// If none reaches floor, that is the revision which they are found to lack.
func (s *Finder) Where(link rpc.Link, block proof.BlockID, floor proof.Revision, o WhereOptions) (*Whereabouts, error) {
	route, err := s.route(link, block)
	if err != nil {
		return nil, err
	}
	return s.whereIn(link, route, block, floor, proof.Verified{}, o)
}

// whereIn is Where once the cohort has been looked up. Best is the highest revision that a member has proved so far, if any.
func (s *Finder) whereIn(link rpc.Link, route *wire.Route, block proof.BlockID, floor proof.Revision, best proof.Verified, o WhereOptions) (*Whereabouts, error) {
	// It will ask for a sample of the bytes, so it wants to hear of those that await their sync too.
	query := inquiry{wire.Query{Block: block, Revision: o.Revision, WithProof: true, TakesCaches: o.NoBytes}, floor, o.NoSamples, o.AskSilent}
	if !o.NoBytes {
		query.MaxBytes = proof.MaxBlockBytes
	}
	shown := s.inspect(link, route, query)
	if newer := s.follow(link, route, block, shown); newer != nil {
		route, shown = newer, s.inspect(link, newer, query)
	}
	for _, sh := range shown {
		best = higher(best, sh.best)
	}
	newest := best.Ref()
	if floor.After(newest.Revision) && o.Revision.IsZero() {
		newest = proof.Ref{Block: block, Revision: floor}
	}
	if newest.Revision.IsZero() && !o.Expected {
		return nil, s.nothingFound(route, shown)
	}
	w := &Whereabouts{Block: block, Revision: newest.Revision, Term: route.Charter.Term, Holders: []proof.Key{}, Missing: []Missing{}}
	w.Gap = route.Charter.Gap.Hides(w.Revision)
	if o.Revision.IsZero() {
		w.Unconfirmed = confirming(route, shown, newest.Revision) < s.Verifier.Genesis().Threshold
	}
	if w.Unconfirmed && !o.Expected {
		askOfHoles(link, route, block, shown)
	}
	if !best.IsZero() && best.Ref() == newest {
		w.Content, w.Deleted = best.Proof().Proposal.Content, best.Proof().Proposal.Deleted
		w.Size, w.Proof = int(best.Proof().Proposal.Size), best.Proof()
		read := s.asRead(route, shown, best, o.Revision)
		w.Anchored, w.Unanchored, w.Forked = read.Verdict() == proof.Anchored, read.Unanchored, read.Forked
		w.Unconfirmed = w.Unconfirmed || read.Unsure && o.Revision.IsZero()
	}
	givenUp, interrupted := 0, false
	for i, m := range route.Charter.Members {
		sh := shown[i]
		w.Cohort, givenUp = append(w.Cohort, m.ID), givenUp+count(sh.givenUp())
		if alive, _ := s.alive.Load(m.ID); alive == true && sh.err == errOutOfTime {
			interrupted = true
		}
		if sh.lost.After(newest.Revision) {
			w.Missing = append(w.Missing, Missing{Peer: m.ID, Reason: fmt.Sprintf("has lost the proof of the later revision %v", sh.lost)})
		} else if reason := sh.lacks(newest, o.NoBytes); reason != "" {
			w.Missing = append(w.Missing, Missing{m.ID, reason, sh.unheard(newest, w.Term)})
		} else {
			if w.Holders = append(w.Holders, m.ID); !o.NoBytes { // or nobody has checked them
				w.Data = sh.head.Copy.Bytes
			}
		}
	}
	faults := s.Verifier.Genesis().Faults()
	if len(w.Holders) == 0 {
		w.Former = s.askFormer(link, route, newest, shown, o.AskSilent)
	}
	// A search of many blocks leaves them unknown, since the dead among the hosts would hold it up for each.
	if len(w.Holders) == 0 && w.Size > 0 && !o.Expected {
		spares := s.askHosts(link, route, shown, &best.Proof().Proposal)
		w.Former = append(slices.DeleteFunc(w.Former, func(m Missing) bool {
			return slices.ContainsFunc(spares, func(spare Missing) bool { return spare.Peer == m.Peer })
		}), spares...)
	}
	w.Unknown = len(w.Holders) == 0 && (len(w.Unheard()) > 0 || route.Charter.Incomplete())
	w.CutShort = givenUp > faults || interrupted && len(w.Holders) == 0
	if w.CutShort && len(w.Holders) == 0 && !o.Expected {
		return nil, fmt.Errorf("%w: %d of the %d members were too slow or too busy, so it is not known who holds the block", quorum.ErrRefused, givenUp, len(shown))
	}
	w.Doubtful = o.NoBytes && len(w.Holders) > 0 && len(w.Holders) <= faults
	if w.Doubtful && !o.LeaveDoubt {
		o.NoBytes = false
		return s.whereIn(link, route, block, w.Revision, best, o) // a lookup with no time left would pass a former cohort as current
	}
	return w, nil
}

// asRead returns what a read would make of what the members have shown, and of the best that they showed before.
func (s *Finder) asRead(route *wire.Route, shown []showing, best proof.Verified, revision proof.Revision) tally.Result {
	t := tally.New(s.Verifier.Genesis(), tally.Question{Block: best.Ref().Block, Revision: revision, NoBytes: true})
	t.AddProof(best)
	for i, sh := range shown {
		if t.AddProof(sh.proven); sh.head != nil {
			t.AddHead(route.Charter.Members[i].ID, sh.head)
		}
	}
	return t.Result(&route.Charter.Charter)
}

// higher returns the higher of two proven revisions, either of which may be zero.
func higher(a, b proof.Verified) proof.Verified {
	if !b.IsZero() && (a.IsZero() || b.Outranks(a)) {
		return b
	}
	return a
}

// confirming counts the members who vouch, in the open term, that they have nothing after a revision.
func confirming(route *wire.Route, shown []showing, newest proof.Revision) (n int) {
	for _, sh := range shown {
		n += count(sh.head != nil && sh.head.Standing == wire.Standing{Term: route.Charter.Term, Open: true} && !sh.head.Revision.After(newest))
	}
	return n
}

// askOfHoles finds out which of the members that do not vouch for a block have lost a proof of it.
func askOfHoles(link rpc.Link, route *wire.Route, block proof.BlockID, shown []showing) {
	var doubters []proof.Contact
	for i, sh := range shown {
		if sh.head != nil && !sh.head.Open {
			doubters = append(doubters, route.Contact(i))
		}
	}
	poll(link, doubters, new(wire.AskStatus), func(a rpc.Answer) {
		if status, err := rpc.As[*wire.Status](a); err == nil {
			sh := &shown[route.Charter.Seat(a.From.ID)]
			for _, ref := range status.Holes {
				if ref.Block == block && ref.Revision.After(sh.lost) {
					sh.lost = ref.Revision
				}
			}
		}
	})
}

func (s Surveyor) nothingFound(route *wire.Route, shown []showing) error {
	ch, t := &route.Charter, s.Verifier.Genesis().Threshold
	sure := confirming(route, shown, proof.Revision{})
	switch {
	case sure < t:
		return fmt.Errorf("%w: no member shows the block, but only %d confirm that there is none, and %d must", quorum.ErrRefused, sure, t)
	case ch.Incomplete():
		return fmt.Errorf("%w: no member shows the block; %w", quorum.ErrRefused, quorum.GapError(&ch.Charter))
	case ch.Gap.Hides(proof.Revision{}):
		return fmt.Errorf("%w; %w", quorum.ErrAbsent, quorum.GapError(&ch.Charter))
	}
	return quorum.ErrAbsent
}

// givenUp reports whether the asker stopped waiting for a member that may well have been sending, or that asked it to come back later.
func (sh showing) givenUp() bool {
	return sh.err == errOutOfTime || sh.err == errTooSlow || sh.err == errCopyStalled || errors.Is(sh.err, wire.ErrBusy)
}

// unheard reports whether a member that does not show ref has left it open whether it has it, or can still get it.
// A silent liar looks just like a silent holder, so no number of denials by the others settles that.
func (sh showing) unheard(ref proof.Ref, term proof.Term) bool {
	switch {
	case sh.head == nil || errors.Is(sh.err, rpc.ErrUnreachable):
		return true
	case sh.proven.IsZero() || sh.proven.Ref() != ref:
		return sh.head.Standing != wire.Standing{Term: term, Open: true}
	case sh.sample != nil:
		return sh.sample.Fetching || sh.sound
	}
	return !sh.head.Copy.HasBytes()
}

// lacks says why sh does not show ref, or nothing if it does.
func (sh showing) lacks(ref proof.Ref, noBytes bool) string {
	switch {
	case sh.err == errTooSlow:
		return "is too slow: a line of 1 Mbit/s would have carried its copy several times"
	case sh.err == errOutOfTime:
		return "does not answer in the time allowed"
	case sh.err == errCopyStalled:
		return "shows a proof, but its copy does not arrive"
	case errors.Is(sh.err, rpc.ErrUnreachable):
		return "does not answer"
	case sh.head == nil:
		return fmt.Sprintf("refuses: %v", sh.err)
	case sh.err != nil:
		return fmt.Sprintf("sends a bad proof: %v", sh.err)
	case sh.head.Revision.IsZero() && sh.proven.IsZero():
		return "says that it has no revision" + sh.excuse()
	case sh.proven.IsZero():
		return fmt.Sprintf("claims revision %v, without its proof", sh.head.Revision)
	case sh.proven.Revision() != ref.Revision:
		return fmt.Sprintf("shows only the older revision %v%s", sh.proven.Revision(), sh.excuse())
	case sh.proven.Ref() != ref:
		return "shows the other side of a fork"
	case noBytes && (sh.sound || sh.head.Copy.Proof.Proposal.Size == 0):
		return ""
	case sh.sample != nil && sh.sample.Fetching:
		return "has the proof, but not the bytes yet"
	case sh.sample != nil && len(sh.sample.Bytes) == 0:
		return "has the proof, but not the bytes"
	case sh.sample != nil && !sh.sound:
		return "sends bytes that do not match the proof"
	case !sh.head.Copy.HasBytes() && sh.head.Held:
		return "says that it has the bytes, but does not send them"
	case !sh.head.Copy.HasBytes():
		return "has the proof, but not the bytes"
	case sh.head.Copy.Proof.Proposal.CheckContent(sh.head.Copy.Bytes) != nil:
		return "sends bytes that do not match the proof"
	}
	return ""
}

func (sh showing) excuse() string {
	if sh.head.Open {
		return ""
	}
	return " (it is in a handover, or has no lease)"
}
