package upload

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// stagePieces is what a line of 100 Mbit/s brings in five seconds, which is longer than a write should take.
	// A short piece counts as a whole one, since a member may have to keep a call waiting for each.
	stagePieces = 64 << 20 / wire.PieceBytes
	// A draft that nobody has mentioned for abandonedAfter makes way for any other. That is how long a client
	// waits for progress. It is dropped in any case after forgottenAfter, which is longer than any request waits.
	abandonedAfter = 10 * time.Second
	forgottenAfter = time.Minute
	// A draft that has been proven is kept for the slower members, until none has asked for a piece in provenFor.
	provenFor = 5 * time.Second
)

var (
	errNoRoom  = fmt.Errorf("%w: too many large writes are under way", wire.ErrBusy)
	errUnknown = fmt.Errorf("%w: no such draft", wire.ErrMissing)
)

// StageConfig is what a Stage needs from the peer around it.
type StageConfig struct {
	Self    proof.Key
	Network proof.Hash
	Now     func() time.Time
	// Route returns the newest route that the peer has for a block, or nil.
	Route func(proof.BlockID) *wire.Route
	// Complete stores the bytes of a proof that came before them. It must not keep them.
	Complete func(p *proof.Proof, bytes []byte)
	// Uplink, if set, returns the bytes a second that the peer can send, or zero, and the bytes that are waiting to be sent.
	Uplink func() (bytesPerSecond float64, waiting int)
}

// A Stage is a member's side of uploads. It keeps the pieces of drafts in memory until they are voted on,
// and so promises nothing: a vote still needs the proposal and the bytes on disk. It is safe for concurrent use.
type Stage struct {
	StageConfig
	downlink flow.Downlink

	mu         sync.Mutex
	drafts     []*draft // least recently mentioned first
	pieces     int      // that they have announced
	gatherings []*gathering
}

// A draft is the bytes of one write, as far as they have come.
type draft struct {
	blank   *proof.Proposal
	ref     proof.Ref
	writers []proof.Key // the senders of its Draft, who alone may order it gathered
	usedAt  time.Time

	has     wire.PieceSet
	hashes  []proof.Hash
	pieces  [wire.MaxPieces][]byte // a piece does not change once it is in has
	content *sharedBuffer          // all the pieces in one, if they came so
	arrived chan struct{}          // is closed once the draft is whole
	awaited bool                   // a proposal has waited for that
	direct  bool                   // its writer has asked for a turn, and so supplies every member itself

	proofs   []*proof.Proof // that are stored without these bytes
	provenAt time.Time      // when the last of those came
	proven   bool
	dropped  bool
}

func (d *draft) whole() bool { return d.has == wire.FirstPieces(piece.Count(d.blank.Size)) }

// lacking returns about how many bytes have yet to come.
func (d *draft) lacking() int {
	return (piece.Count(d.blank.Size) - d.has.Len()) * wire.PieceBytes
}

// borrow reports whether the draft is whole. If so, the caller must call lend once. It needs the stage's lock.
func (d *draft) borrow() bool {
	if d.content != nil {
		d.content.users.Add(1)
	}
	return d.whole()
}

// A sharedBuffer goes back to the pool when the last of its users releases it.
type sharedBuffer struct {
	bytes []byte
	users atomic.Int32
}

func newSharedBuffer(bytes []byte) *sharedBuffer {
	b := &sharedBuffer{bytes: pool.Get(len(bytes))}
	b.users.Store(1)
	copy(b.bytes, bytes)
	return b
}

func (b *sharedBuffer) release() {
	if b.users.Add(-1) == 0 {
		pool.Put(b.bytes)
	}
}

// lend passes the content of a draft that has been borrowed to use, in memory that is reused afterwards.
func (d *draft) lend(use func(content []byte)) {
	if d.content != nil {
		defer d.content.release()
		use(d.content.bytes)
		return
	}
	content := pool.Get(int(d.blank.Size))[:0]
	defer pool.Put(content)
	for _, piece := range d.pieces {
		content = append(content, piece...)
	}
	use(content)
}

// isFor reports whether a proof of some revision is waiting for the draft's bytes.
func (d *draft) isFor(r proof.Revision) bool {
	return slices.ContainsFunc(d.proofs, func(p *proof.Proof) bool { return p.Proposal.Revision == r })
}

// NewStage returns an empty stage.
func NewStage(c StageConfig) *Stage {
	s := &Stage{StageConfig: c}
	if c.Uplink != nil {
		s.downlink.Uplink = func() float64 { rate, _ := c.Uplink(); return rate }
	}
	return s
}

// Open makes room for a draft, whose writer the caller has found to be allowed.
func (s *Stage) Open(from proof.Key, r *wire.Draft) (*wire.Staged, error) {
	bid := &r.Bid
	switch {
	case r.Change.Size > proof.MaxBlockBytes || !InPieces(r.Change.Size):
		return nil, fmt.Errorf("%w: a draft of %d bytes", wire.ErrInvalid, r.Change.Size)
	case bid.Network != s.Network || bid.Grant != nil && !bid.Grant.IsFrom(s.Network, bid.Collection) || !bid.Writer().Signed(r.Digest(s.Self), r.Signature):
		return nil, fmt.Errorf("%w: the draft is not signed by a writer of its collection", wire.ErrInvalid)
	}
	reply := new(wire.Staged)
	if s.Uplink != nil {
		if rate, waiting := s.Uplink(); rate > 0 {
			reply.Pace, reply.Queue = timeToSend(wire.PieceBytes, rate), timeToSend(waiting, rate)
		}
	}
	blank := wire.Blank(bid, &r.Change)
	ref := blank.Ref()

	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.find(ref)
	if d == nil {
		if !s.makeRoom(blank) {
			return nil, errNoRoom
		}
		d = &draft{blank: blank, ref: ref, usedAt: s.Now(), arrived: make(chan struct{})}
		s.drafts, s.pieces = append(s.drafts, d), s.pieces+piece.Count(blank.Size)
	}
	if !slices.Contains(d.writers, from) {
		d.writers = append(d.writers[max(len(d.writers)-proof.MaxSigners, 0):], from)
	}
	d.proven, reply.Pieces, reply.Backlog = false, d.has, s.backlog()
	reply.Turn = s.book(from, d, r.Turn)
	return reply, nil
}

func timeToSend(bytes int, rate float64) time.Duration {
	return min(time.Duration(float64(bytes)/rate*float64(time.Second)), time.Hour)
}

// Supply takes a piece from a writer.
func (s *Stage) Supply(r *wire.Supply) (*wire.Staged, error) {
	d := s.lookUp(r.Piece.Proposal.Ref())
	switch {
	case d == nil:
		return nil, errUnknown
	case !piece.Matches(&r.Piece, d.ref, r.Index):
		return nil, fmt.Errorf("%w: piece %d: %w", wire.ErrInvalid, r.Index, proof.ErrContent)
	}
	own := r.Piece
	own.Bytes = slices.Clone(own.Bytes) // the request's memory will be reused
	return &wire.Staged{Pieces: s.keep(d, r.Index, &own)}, nil
}

// Deliver takes a whole copy from a writer. It fails with [wire.ErrMissing] if the draft has yet to be opened.
func (s *Stage) Deliver(r *wire.Deliver) (*wire.Staged, error) {
	d := s.lookUp(wire.Blank(&r.Draft.Bid, &r.Draft.Change).Ref())
	if d == nil {
		return nil, errUnknown
	}
	if err := d.blank.CheckContent(r.Bytes); err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrInvalid, err)
	}
	content := newSharedBuffer(r.Bytes) // the request's memory will be reused
	defer content.release()
	return &wire.Staged{Pieces: s.fill(d, func() {
		content.users.Add(1)
		d.content, d.has = content, wire.FirstPieces(piece.Count(d.blank.Size))
	})}, nil
}

// Arrival returns a channel that is closed once all the bytes of a proposal are here, or nil if they are here already or are not expected.
// It returns one only once for each draft, which bounds the requests that wait.
func (s *Stage) Arrival(p *proof.Proposal) <-chan struct{} {
	if !InPieces(p.Size) {
		return nil
	}
	ref := wire.Blank(&p.Bid, &p.Change).Ref()
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := s.find(ref); d != nil && !d.whole() && !d.awaited {
		d.awaited = true
		return d.arrived
	}
	return nil
}

// keep takes over a piece that has been checked, and returns all that the draft now has.
func (s *Stage) keep(d *draft, index int, p *wire.Piece) wire.PieceSet {
	return s.fill(d, func() {
		if !d.has.Has(index) {
			d.pieces[index], d.hashes = p.Bytes, p.Hashes
			d.has |= 1 << index
		}
	})
}

// fill calls add under the lock unless the draft is whole, and returns all that the draft then has.
func (s *Stage) fill(d *draft, add func()) wire.PieceSet {
	s.mu.Lock()
	if d.dropped {
		s.mu.Unlock()
		return 0
	}
	if !d.whole() {
		if add(); d.whole() {
			close(d.arrived)
		}
		s.downlink.Arrived(s.Now(), d.ref, d.lacking())
	}
	has, waiting := d.has, []*proof.Proof(nil)
	if d.usedAt = s.Now(); d.whole() && len(d.proofs) > 0 {
		waiting, d.proofs = d.proofs, nil
		for range waiting {
			d.borrow()
		}
		s.dropIfSpent(d)
	}
	s.mu.Unlock()
	for _, p := range waiting {
		d.lend(func(content []byte) { s.Complete(p, content) })
	}
	return has
}

// Piece serves a piece of a draft to a member that is gathering it. To serve anybody else
// would let a writer publish bytes that count against no quota, ahead of the pieces of real writes.
func (s *Stage) Piece(from proof.Key, r *wire.FetchStaged) (*wire.Piece, error) {
	if route := s.Route(r.Ref.Block); route == nil || route.Charter.Seat(from) < 0 {
		return nil, errUnknown
	}
	return s.piece(r)
}

func (s *Stage) piece(r *wire.FetchStaged) (*wire.Piece, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.find(r.Ref)
	if d == nil || !d.has.Has(r.Index) {
		return nil, errUnknown
	}
	if d.pieces[r.Index] == nil {
		for i, p := range piece.Cut(d.blank, slices.Clone(d.content.bytes)) {
			d.pieces[i], d.hashes = p.Bytes, p.Hashes
		}
	}
	return &wire.Piece{Proposal: *d.blank, Hashes: d.hashes, Bytes: d.pieces[r.Index]}, nil
}

// Lend passes the content that a proposal names to use, which must not keep it. It has been checked
// against the proposal. Lend reports false, and does not call use, unless all of the content is here.
func (s *Stage) Lend(p *proof.Proposal, use func(content []byte)) bool {
	if !InPieces(p.Size) {
		return false
	}
	ref := wire.Blank(&p.Bid, &p.Change).Ref()
	s.mu.Lock()
	d := s.find(ref)
	whole := d != nil && d.borrow()
	s.mu.Unlock()
	if whole {
		d.lend(use)
	}
	return whole
}

// Proven is told of a proof that has been verified and stored. If its bytes were not,
// and are here or on their way, they are given to Complete now or when they have come.
func (s *Stage) Proven(p *proof.Proof, held bool) {
	if !InPieces(p.Proposal.Size) {
		return
	}
	ref := wire.Blank(&p.Proposal.Bid, &p.Proposal.Change).Ref()
	s.mu.Lock()
	d := s.find(ref)
	completes := d != nil && !held && d.borrow()
	if d != nil {
		if d.proven = true; !d.whole() && !held && !d.isFor(p.Proposal.Revision) {
			d.proofs, d.provenAt = append(d.proofs, p), s.Now()
		}
		s.dropIfSpent(d)
	}
	s.mu.Unlock()
	if completes {
		d.lend(func(content []byte) { s.Complete(p, content) })
	}
}

// Has reports whether request is a draft or a piece that the stage has already.
func (s *Stage) Has(request wire.Message) bool {
	switch r := request.(type) {
	case *wire.Draft:
		return s.lookUp(wire.Blank(&r.Bid, &r.Change).Ref()) != nil
	case *wire.Deliver:
		s.mu.Lock()
		defer s.mu.Unlock()
		d := s.find(wire.Blank(&r.Draft.Bid, &r.Draft.Change).Ref())
		return d != nil && d.whole()
	case *wire.Supply:
		_, err := s.piece(&wire.FetchStaged{Ref: r.Piece.Proposal.Ref(), Index: r.Index})
		return err == nil
	}
	return false
}

// Sweep frees the drafts that are of no more use. Call it about once a second.
func (s *Stage) Sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range slices.Clone(s.drafts) {
		if idle := s.Now().Sub(d.usedAt); idle > forgottenAfter || d.proven && len(d.proofs) == 0 && idle > provenFor {
			s.drop(d)
		}
	}
}

func (s *Stage) lookUp(ref proof.Ref) *draft {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(ref)
}

// The methods below need s.mu.

// find returns a draft or nil, and counts that as a mention of it.
func (s *Stage) find(ref proof.Ref) *draft {
	for i, d := range slices.Backward(s.drafts) {
		if d.ref == ref {
			s.drafts, d.usedAt = append(slices.Delete(s.drafts, i, i+1), d), s.Now()
			return d
		}
	}
	return nil
}

// book answers a writer's request for a turn, if it has made one.
func (s *Stage) book(from proof.Key, d *draft, r wire.TurnRequest) wire.Turn {
	if r.Need == wire.NoNeed || d.whole() {
		return wire.Turn{}
	}
	d.direct = true
	return s.downlink.Book(s.Now(), flow.Copy{Sender: from, Collection: d.blank.Collection, Ref: d.ref, Bytes: d.lacking()}, r)
}

func (s *Stage) backlog() (pieces uint32) {
	for _, g := range s.gatherings {
		pieces += uint32(g.wanted.Len())
	}
	return pieces
}

// makeRoom drops drafts until another fits: first those that are proven or abandoned, and then those of
// the collection that holds most. So no writer can keep others out by announcing writes that it never makes.
func (s *Stage) makeRoom(blank *proof.Proposal) bool {
	for s.pieces+piece.Count(blank.Size) > stagePieces {
		i := slices.IndexFunc(s.drafts, func(d *draft) bool { return d.proven || s.Now().Sub(d.usedAt) > abandonedAfter })
		if i < 0 {
			held := make(map[proof.Key]int)
			for _, d := range s.drafts {
				held[d.blank.Collection] += piece.Count(d.blank.Size)
			}
			most := held[blank.Collection] + piece.Count(blank.Size)
			for j, d := range s.drafts {
				if held[d.blank.Collection] > most {
					i, most = j, held[d.blank.Collection]
				}
			}
		}
		if i < 0 {
			return false
		}
		s.drop(s.drafts[i])
	}
	return true
}

// dropIfSpent drops a proven draft that came whole from its only writer, since no fellow will ask for that.
func (s *Stage) dropIfSpent(d *draft) {
	if d.proven && (d.content != nil || d.direct && d.whole()) && len(d.writers) == 1 {
		s.drop(d)
	}
}

func (s *Stage) drop(d *draft) {
	if d.dropped = true; d.content != nil {
		d.content.release()
	}
	s.drafts = slices.DeleteFunc(s.drafts, func(o *draft) bool { return o == d })
	s.pieces -= piece.Count(d.blank.Size)
}
