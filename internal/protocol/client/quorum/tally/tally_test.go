package tally_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A world is everything that a read could be shown.
type world struct {
	genesis *proof.Genesis
	charter proof.Charter
	peers   []proof.Key // the members, and two who are not
	block   proof.BlockID
	proofs  []proof.Verified
	content map[proof.Ref][]byte
}

// newWorld has revisions from an expired term, with and without stamps, and from
// the present one. Each term has a fork, and one proof is of another block.
func newWorld(t *testing.T) *world {
	net := prooftest.New(5, 7)
	w := &world{genesis: net.Genesis, content: make(map[proof.Ref][]byte)}
	var proofs []*proof.Proof
	commit := func(c *prooftest.Cohort, name string, seq uint64, data string) *proof.Proof {
		p := c.Commit(name, seq, []byte(data))
		proofs, w.content[p.Proposal.Ref()] = append(proofs, p), []byte(data)
		return p
	}
	old := net.Seat(proof.Prefix{})
	for _, data := range []string{"one side", "the other side"} {
		stamped := *commit(old, "atlas", 1, data)
		net.Stamp(&stamped)
		proofs = append(proofs, &stamped)
	}
	commit(old, "atlas", 2, "")
	net.Now = old.Charter.Expires
	now := net.Seat(proof.Prefix{})
	commit(now, "atlas", 1, "left")
	commit(now, "atlas", 1, "right")
	commit(now, "globe", 3, "another block")
	w.block = commit(now, "atlas", 2, "newest").Proposal.Block()

	for _, p := range proofs {
		v, err := net.Verifier().Verify(p, net.Now)
		if err != nil {
			t.Fatal(err)
		}
		w.proofs = append(w.proofs, v)
	}
	w.charter = now.Charter.Charter
	for _, m := range slices.Concat(w.charter.Members, old.Charter.Members[:2]) {
		w.peers = append(w.peers, m.ID)
	}
	return w
}

// A trial is one question, and the evidence that came for it.
type trial struct {
	tally.Question
	charter proof.Charter
	heads   map[proof.Key]*wire.Head
	copies  []offer

	// What came of handing on the proof that most members name.
	usual     proof.Ref
	settled   map[proof.Key]*wire.Settled
	certified bool
}

type offer struct {
	proof.Verified
	bytes []byte // which may be wrong
}

func (w *world) draw(rng *rand.Rand) trial {
	sometimes := func() bool { return rng.IntN(5) == 0 }
	anyProof := func() proof.Verified { return w.proofs[rng.IntN(len(w.proofs))] }
	tr := trial{charter: w.charter, heads: make(map[proof.Key]*wire.Head)}
	tr.Block, tr.Strict, tr.NoBytes = w.block, sometimes(), sometimes()
	if sometimes() {
		tr.Revision = anyProof().Revision()
	} else if sometimes() {
		tr.Floor = anyProof().Revision()
	}
	if v := anyProof(); sometimes() && !tr.NoBytes && v.Ref().Block == w.block {
		tr.Have = &wire.Copy{Proof: *v.Proof(), Bytes: w.content[v.Ref()]}
	}
	if sometimes() {
		tr.charter.Gap = proof.Gap{From: 1, To: w.charter.Term}
	} else if sometimes() {
		tr.charter.Gap = proof.Gap{To: w.charter.Term} // written off
	}
	var usual proof.Ref // what most members say
	for range rng.IntN(5) {
		o := offer{anyProof(), []byte("junk")}
		if !sometimes() {
			o.bytes = w.content[o.Ref()]
		}
		tr.copies, usual = append(tr.copies, o), o.Ref()
	}
	for _, id := range w.peers {
		head := &wire.Head{Standing: wire.Standing{Term: w.charter.Term, Open: true}, Revision: usual.Revision, Hash: usual.Hash, Held: !sometimes()}
		switch rng.IntN(16) {
		case 0:
			continue
		case 1:
			head.Open = false
		case 2:
			head.Term--
		case 3, 4:
			ref := anyProof().Ref()
			head.Revision, head.Hash = ref.Revision, ref.Hash
		}
		head.Unsynced, head.Forked = sometimes(), sometimes()
		tr.heads[id] = head
	}
	tr.usual, tr.settled, tr.certified = usual, make(map[proof.Key]*wire.Settled), sometimes()
	for _, id := range w.peers[:rng.IntN(len(w.peers)+1)] {
		s := &wire.Settled{Standing: wire.Standing{Term: w.charter.Term, Open: !sometimes()}, Keeps: !sometimes()}
		if tr.settled[id] = s; sometimes() {
			s.Term++
		}
	}
	return tr
}

// model applies the design's rules for reading to all of the evidence at once.
func (w *world) model(tr trial) (r tally.Result) {
	var proven, whole []proof.Verified
	for _, o := range tr.copies {
		if o.Ref().Block == tr.Block && (tr.Revision.IsZero() || o.Revision() == tr.Revision) {
			proven = append(proven, o.Verified)
		}
	}
	for _, v := range proven {
		sent := slices.ContainsFunc(tr.copies, func(o offer) bool { return o.Ref() == v.Ref() && bytes.Equal(o.bytes, w.content[v.Ref()]) })
		if sent || tr.NoBytes || tr.Have != nil && tr.Have.Proof.Proposal.Ref() == v.Ref() {
			whole = append(whole, v)
		}
	}
	for _, v := range whole {
		if !slices.ContainsFunc(whole, func(o proof.Verified) bool { return o.Outranks(v) }) {
			r.Verified = v
		}
	}
	if !tr.NoBytes {
		r.Bytes = w.content[r.Ref()]
	}

	confirmations, holders, overtaken := 0, 0, false
	for _, m := range tr.charter.Members {
		if h := tr.heads[m.ID]; h != nil && h.Open && h.Term == tr.charter.Term && h.Revision.Compare(r.Revision()) <= 0 {
			confirmations++
		}
	}
	for _, m := range tr.charter.Members {
		if h := tr.heads[m.ID]; h != nil && !r.IsZero() && h.Held && h.Hash == r.Ref().Hash {
			holders++
		}
	}
	for _, v := range proven {
		overtaken = overtaken || v.Revision().After(r.Revision())
		r.Forked = r.Forked || v.Revision() == r.Revision() && v.Ref() != r.Ref()
	}
	otherSides := 0
	for _, m := range tr.charter.Members {
		if h := tr.heads[m.ID]; h != nil && !r.IsZero() && h.Revision == r.Revision() && (h.Forked || h.Hash != r.Ref().Hash) {
			otherSides++
		}
	}
	r.Forked = r.Forked || otherSides >= 3
	keepers, open := 0, wire.Standing{Term: tr.charter.Term, Open: true}
	for _, m := range tr.charter.Members {
		h, s := tr.heads[m.ID], tr.settled[m.ID]
		if h != nil && h.Standing == open && !h.Unsynced && h.Hash == r.Ref().Hash || s != nil && s.Standing == open && s.Keeps && tr.usual == r.Ref() {
			keepers++
		}
	}
	lasts := r.IsZero() || !tr.Revision.IsZero() || keepers >= 5 || tr.certified && tr.usual == r.Ref()
	r.Kept = holders >= 3
	r.Gap = max(r.Revision().Term, tr.Revision.Term, tr.Floor.Term) < tr.charter.Gap.To
	r.Fresh = confirmations >= 5 && lasts && !overtaken && !r.Gap && tr.Revision.IsZero()
	r.Settled = confirmations >= 5 && lasts && !overtaken && (!r.Gap || tr.charter.Gap.From == 0)

	reachesFloor := r.Revision().Compare(tr.Floor) >= 0
	switch {
	case !r.IsZero() && reachesFloor && (r.Fresh || !tr.Strict):
		r.Outcome = tally.Found
	case r.IsZero() && reachesFloor && (r.Fresh || r.Settled && !tr.Strict):
		r.Outcome = tally.Absent
	case !reachesFloor && (r.Settled || !r.IsZero()):
		r.Outcome = tally.BelowFloor
	}
	return r
}

// run gives a tally the evidence in a random order, some of it twice.
func (w *world) run(tr trial, rng *rand.Rand) tally.Result {
	t := tally.New(w.genesis, tr.Question)
	var steps []func()
	for _, id := range w.peers {
		t.AddHead(id, &wire.Head{Standing: wire.Standing{Term: tr.charter.Term, Open: true}})
		if head := tr.heads[id]; head != nil {
			steps = append(steps, func() { t.AddHead(id, head) })
		}
	}
	t.ForgetHeads()
	for _, id := range w.peers {
		if s := tr.settled[id]; s != nil {
			steps = append(steps, func() { t.AddSettled(id, tr.usual, s) })
		}
	}
	if tr.certified {
		steps = append(steps, func() { t.AddCertified(tr.usual) })
	}
	for _, o := range tr.copies {
		steps = append(steps, func() { t.AddProof(o.Verified); t.AddBytes(o.Ref(), o.bytes) })
	}
	steps = append(steps, steps[:rng.IntN(len(steps)+1)]...)
	for _, i := range rng.Perm(len(steps)) {
		steps[i]()
	}
	return t.Result(&tr.charter)
}

func TestTheTallyAgreesWithANaiveModelInWhateverOrderTheEvidenceComes(t *testing.T) {
	w := newWorld(t)
	outcomes := make(map[tally.Outcome]int)
	for seed := range uint64(20_000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		tr := w.draw(rng)
		got, want := w.run(tr, rng), w.model(tr)
		if got.Outcome != want.Outcome || got.Verified != want.Verified || !bytes.Equal(got.Bytes, want.Bytes) ||
			got.Fresh != want.Fresh || got.Forked != want.Forked || got.Kept != want.Kept || got.Gap != want.Gap || got.Settled != want.Settled {
			t.Fatalf("seed %d: the tally says %+v, and the model %+v", seed, got, want)
		}
		outcomes[got.Outcome]++
	}
	for _, v := range []tally.Outcome{tally.Undecided, tally.Found, tally.Absent, tally.BelowFloor} {
		if outcomes[v] < 100 {
			t.Errorf("only %d trials ended in outcome %d", outcomes[v], v)
		}
	}
}

func TestLiarsOfTwoTermsDoNotAddUpToAKeptRevision(t *testing.T) {
	w := newWorld(t)
	newest, count := w.proofs[len(w.proofs)-1], tally.New(w.genesis, tally.Question{Block: w.block, NoBytes: true})
	count.AddProof(newest)
	for _, liar := range w.peers[5:] { // two members, and two former ones
		count.AddHead(liar, &wire.Head{Revision: newest.Revision(), Hash: newest.Ref().Hash, Held: true})
	}
	if count.Result(&w.charter).Kept {
		t.Error("a revision is called kept, though no honest member has it")
	}
}
