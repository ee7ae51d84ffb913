package proof_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// vectors is the file that docs/spec/proofs.md describes.
type vectors struct {
	Geneses    []genesisVector   `json:"geneses"`
	Proofs     []proofVector     `json:"proofs"`
	Signatures []signatureVector `json:"signatures"`
}

type genesisVector struct {
	Name  string `json:"name"`
	File  string `json:"file"`
	Valid bool   `json:"valid"`
}

type proofVector struct {
	Name     string         `json:"name"`
	Genesis  string         `json:"genesis"`
	File     []byte         `json:"file"`
	Now      proof.Time     `json:"now"`
	Verdict  string         `json:"verdict"`
	Block    proof.BlockID  `json:"block,omitzero"`
	Revision proof.Revision `json:"revision,omitzero"`
	Hash     proof.Hash     `json:"proposal_hash,omitzero"`
}

type signatureVector struct {
	Name      string          `json:"name"`
	Key       proof.Key       `json:"key"`
	Digest    proof.Hash      `json:"digest"`
	Signature proof.Signature `json:"signature"`
	Valid     bool            `json:"valid"`
}

func TestTheSpecificationsVectorsAreJudgedAsItSays(t *testing.T) {
	var v vectors
	v.addGeneses()
	v.addProofs()
	v.addSuccessions()
	v.addHorizons()
	v.addGrants()
	for _, odd := range prooftest.EdgeCases() { // which another test judges
		digest := proof.Hash{1}
		v.Signatures = append(v.Signatures, signatureVector{odd.Name, odd.Key, digest, odd.Sign(digest), odd.Valid})
	}

	geneses := make(map[string]*proof.Genesis)
	for _, g := range v.Geneses {
		var err error
		if geneses[g.Name], err = proof.ParseGenesis([]byte(g.File)); (err == nil) != g.Valid {
			t.Errorf("the genesis %q: got %v, want valid = %t", g.Name, err, g.Valid)
		}
	}
	for _, p := range v.Proofs {
		got, err := verdict(proof.NewVerifier(geneses[p.Genesis], 8), p.File, p.Now)
		if got.String() != p.Verdict || (got == proof.Invalid) != errors.Is(err, proof.ErrInvalid) {
			t.Errorf("the proof %q is %v (%v), want %v", p.Name, got, err, p.Verdict)
		}
	}

	made, _ := json.MarshalIndent(v, "", " ")
	if *update {
		_ = os.WriteFile("testdata/vectors.json", made, 0o644)
	}
	if kept, err := os.ReadFile("testdata/vectors.json"); err != nil || !bytes.Equal(kept, made) {
		t.Errorf("the vectors have changed (%v)", err)
	}
}

func (v *vectors) genesis(name string, g *proof.Genesis, valid bool) {
	v.Geneses = append(v.Geneses, genesisVector{name, string(g.File()), valid})
}

func (v *vectors) proof(name, genesis string, p *proof.Proof, now proof.Time, want proof.Verdict) {
	vector := proofVector{Name: name, Genesis: genesis, File: file(p), Now: now, Verdict: want.String()}
	if want != proof.Invalid {
		vector.Block, vector.Revision, vector.Hash = p.Proposal.Block(), p.Proposal.Revision, p.Proposal.Hash()
	}
	v.Proofs = append(v.Proofs, vector)
}

func (v *vectors) addGeneses() {
	for _, c := range []struct {
		name   string
		change func(*proof.Genesis)
		valid  bool
	}{
		{"five of seven", func(*proof.Genesis) {}, true},
		{"public timing, later rules and a name beyond ASCII", func(g *proof.Genesis) { g.Timing, g.Rules, g.Name = proof.PublicTiming(), 3, "Bücher & <co>" }, true},
		{"durations with fractions", func(g *proof.Genesis) {
			g.Timing.Heartbeat, g.Timing.Rekey, g.Timing.Audit = 1_500_000_001, 2_500, 750_000_000
		}, true},
		{"a threshold of half", func(g *proof.Genesis) { g.CohortSize, g.Threshold = 6, 3 }, false},
		{"a cohort of 17", func(g *proof.Genesis) { g.CohortSize, g.Threshold, g.FoundingPeers = 17, 12, 17 }, false},
		{"too few founding peers", func(g *proof.Genesis) { g.FoundingPeers = 6 }, false},
		{"no inviter", func(g *proof.Genesis) { g.Inviters = nil }, false},
		{"no steward", func(g *proof.Genesis) { g.Stewards = nil }, false},
		{"a steward twice", func(g *proof.Genesis) { g.Stewards[3] = g.Stewards[0] }, false},
		{"a lease of one heartbeat", func(g *proof.Genesis) { g.Timing.Lease = g.Timing.Heartbeat }, false},
		{"a heartbeat too long to double in 64 bits", func(g *proof.Genesis) { g.Timing.Heartbeat = 1 << 62 }, false},
		{"a date before 1970", func(g *proof.Genesis) { g.Created = -1 }, false},
		{"a name of 513 bytes", func(g *proof.Genesis) { g.Name = string(bytes.Repeat([]byte("z"), 513)) }, true},
	} {
		g := prooftest.New(5, 7).Genesis
		c.change(g)
		_ = g.Seal() // which sets the id even of one that it refuses
		v.genesis(c.name, g, c.valid)
	}
	g := prooftest.New(5, 7).Genesis
	g.Threshold--
	v.genesis("changed after it was named", g, false)
}

func (v *vectors) addProofs() {
	const genesis = "five of seven"
	n, c, p := fixture()
	expires := c.Charter.Expires
	v.proof("plain", genesis, p, n.Now, proof.Anchored)
	v.proof("just before its charter expires", genesis, p, expires-1, proof.Anchored)
	v.proof("as its charter expires", genesis, p, expires, proof.Unanchored)
	v.proof("a name beyond ASCII, and a seq beyond 2^63", genesis, c.Commit("\ufeff地图/../é", 1<<63+1, nil), n.Now, proof.Anchored)
	v.proof("under a prefix of 24 bits", genesis, n.Seat(p.Proposal.Block().Prefix(24)).Commit("atlas", 1, content), n.Now, proof.Anchored)

	writer, granted := prooftest.Secret("writer"), c.Propose("atlas", 2, nil)
	granted.Grant, granted.Deleted = proof.NewGrant(n.Genesis.Network, n.Owner, writer.Key()), true
	granted.Sign(writer)
	v.proof("a tombstone by a grantee", genesis, c.Prove(granted), n.Now, proof.Anchored)

	all := forgeries(n, c)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		forged := c.Commit("atlas", 1, content)
		all[name](forged)
		v.proof(name, genesis, forged, n.Now, proof.Invalid)
	}
	v.proof("of another network", genesis, prooftest.New(3, 4).Seat(proof.Prefix{}).Commit("atlas", 1, nil), n.Now, proof.Invalid)

	good, nameAt := file(p), len("LPP1")+2*len(proof.Hash{})
	for _, m := range []struct {
		name string
		file []byte
	}{
		{"another version", slices.Concat([]byte("LPP\x02"), good[4:])},
		{"a byte short", good[:len(good)-1]},
		{"a byte too many", slices.Concat(good, []byte{0})},
		{"a bool of 2", slices.Concat(good[:len(good)-1], []byte{2})},
		{"a padded integer", slices.Concat(good[:nameAt], []byte{good[nameAt] | 0x80, 0}, good[nameAt+1:])},
	} {
		v.Proofs = append(v.Proofs, proofVector{Name: m.name, Genesis: genesis, File: m.file, Now: n.Now, Verdict: proof.Invalid.String()})
	}

	born, late := n.Now, c.Commit("atlas", 3, content)
	n.Stamp(c.Commit("folio", 1, nil), c.Commit("folio", 2, nil), p)
	v.proof("stamped, a year later", genesis, p, n.Now.Add(year), proof.Anchored)
	late.Stamp = p.Stamp
	v.proof("with another's stamp", genesis, late, n.Now, proof.Invalid)
	n.Now = expires
	n.Stamp(late)
	v.proof("stamped too late, which outweighs a slow clock", genesis, late, born, proof.Unanchored)
}

func (v *vectors) addSuccessions() {
	n, _, honest := fixture()
	n.Epoch(proof.Hash{})
	history := proof.NewTree(slices.Clone(n.Epochs))
	forged := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil) // in the old council's time, but not in its history
	handOver := func(heirs ...proof.Secret) *proof.Genesis {
		s := proof.Succession{From: 4, History: history.Root()}
		for _, heir := range heirs {
			s.Stewards = append(s.Stewards, proof.Steward{Contact: proof.Contact{ID: heir.Key()}})
		}
		for i, steward := range n.Stewards[1:] {
			s.Retiring.Add(i+1, steward.Sign(s.Digest(n.Genesis.Network)))
		}
		g := *n.Genesis
		g.Successions = []proof.Succession{s}
		return &g
	}
	heirs := []proof.Secret{prooftest.Secret("heir 0"), prooftest.Secret("heir 1"), prooftest.Secret("heir 2"), prooftest.Secret("heir 3")}
	v.genesis("one steward stays", handOver(n.Stewards[0], heirs[1], heirs[2], heirs[3]), true)
	v.genesis("two stewards stay", handOver(n.Stewards[0], n.Stewards[1], heirs[2], heirs[3]), true)
	altered, repeated := handOver(heirs...), handOver(n.Stewards...)
	altered.Successions[0].From++
	repeated.Successions = slices.Repeat(repeated.Successions, 2)
	v.genesis("a succession that nobody signed", altered, false)
	v.genesis("one succession twice", repeated, false)

	at := func(g *proof.Genesis, host string) *proof.Genesis {
		s := &g.Successions[0].Stewards[1]
		s.Addrs, s.Consensus = []string{"/dns/" + host + "/tcp/4640", "/dns/" + host + "/udp/4640/quic-v1"}, host+":4641"
		return g
	}
	addressed := func() *proof.Genesis {
		g := at(handOver(heirs...), "bücher.example")
		s := &g.Successions[0]
		for i, steward := range n.Stewards[1:] {
			s.Retiring.Signatures[i] = steward.Sign(s.Digest(g.Network))
		}
		return g
	}
	stripped, mixed := addressed(), addressed()
	stripped.Successions[0].Stewards = handOver(heirs...).Successions[0].Stewards
	mixed.Successions[0].Retiring.Signatures[0] = handOver(heirs...).Successions[0].Retiring.Signatures[0]
	v.genesis("a succession with signed addresses", addressed(), true)
	v.genesis("a succession from before addresses were signed", at(handOver(heirs...), "old.example"), true)
	v.genesis("a succession with other addresses than were signed", at(addressed(), "liar.example"), false)
	v.genesis("a succession without the addresses that were signed", stripped, false)
	v.genesis("a succession with signatures of both sorts", mixed, false)

	v.proof("by retired stewards, with no bridge", "one steward stays", honest, n.Now, proof.Unanchored)
	v.proof("by stewards of whom enough still serve", "two stewards stay", honest, n.Now, proof.Anchored)
	honest.Charter.Anchor.Epoch.Bridge, forged.Charter.Anchor.Epoch.Bridge = history.Path(0), history.Path(0)
	v.proof("by retired stewards, with a bridge", "one steward stays", honest, n.Now, proof.Anchored)
	v.proof("by retired stewards, with another's bridge", "one steward stays", forged, n.Now, proof.Unanchored)

	next := n.Seat(proof.Prefix{}).Commit("atlas", 1, content)
	v.proof("by retired stewards, after their time", "one steward stays", next, n.Now, proof.Invalid)
	e := &next.Charter.Anchor.Epoch
	e.Council, e.Stewards = 1, proof.Quorum{}
	for seat := 1; seat < len(heirs); seat++ {
		e.Stewards.Add(seat, heirs[seat].Sign(e.Hash()))
	}
	v.proof("by the new council", "one steward stays", next, n.Now, proof.Anchored)
	v.proof("by a council that the genesis does not know", "five of seven", next, n.Now, proof.Invalid)
}

// forgeries returns ways to spoil c's proof of "atlas". Wherever they can, they leave all its signatures good.
func forgeries(n *prooftest.Network, c *prooftest.Cohort) map[string]func(*proof.Proof) {
	stranger := prooftest.Secret("stranger")
	low, high := proof.Prefix{}.Halves()
	if low.Contains(proof.NewBlockID(n.Owner.Key(), "atlas")) {
		low = high
	}
	elsewhere := n.Seat(low)
	resigned := func(by proof.Secret, change func(*proof.Proposal)) func(*proof.Proof) {
		return func(p *proof.Proof) {
			change(&p.Proposal)
			p.Proposal.Sign(by)
			*p = *c.Prove(&p.Proposal)
		}
	}
	reissued := func(change func(*proof.Charter)) func(*proof.Proof) {
		return func(p *proof.Proof) {
			other := n.Seat(proof.Prefix{})
			other.Charter.Term = n.NextTerm()
			change(&other.Charter.Charter)
			other.Charter.Anchor = n.Epoch(other.Charter.Hash())[0]
			*p = *other.Commit("atlas", 1, content)
			p.Proposal.Network = n.Genesis.Network
			p.Proposal.Sign(n.Owner)
			*p = *other.Prove(&p.Proposal)
		}
	}
	return map[string]func(*proof.Proof){
		"a vote short":    func(p *proof.Proof) { p.Votes = proof.Quorum{Signers: 0b1111, Signatures: p.Votes.Signatures[:4]} },
		"a vote too many": func(p *proof.Proof) { p.Votes.Add(5, c.VotingKeys[5].Sign(proof.VoteDigest(p.Proposal.Hash()))) },
		"repeated signer": func(p *proof.Proof) { p.Votes.Signatures[4] = p.Votes.Signatures[3] },
		"signer off roll": func(p *proof.Proof) { p.Votes.Signers = 0b10001111 },
		"identity as vote": func(p *proof.Proof) {
			p.Votes.Signatures[0] = c.Identities[0].Sign(proof.VoteDigest(p.Proposal.Hash()))
		},
		"another's votes": func(p *proof.Proof) { p.Votes = c.Commit("atlas", 2, content).Votes },
		"wrong cohort":    func(p *proof.Proof) { *p = *elsewhere.Commit("atlas", 1, content) },
		"wrong writer":    resigned(stranger, func(*proof.Proposal) {}),
		"self-made grant": resigned(stranger, func(p *proof.Proposal) { p.Grant = proof.NewGrant(p.Network, stranger, stranger.Key()) }),
		"grantee prunes": resigned(stranger, func(p *proof.Proposal) {
			p.Grant, p.KeepFrom = proof.NewGrant(p.Network, n.Owner, stranger.Key()), p.Revision
		}),
		"later term":  resigned(n.Owner, func(p *proof.Proposal) { p.Revision.Term++ }),
		"large block": resigned(n.Owner, func(p *proof.Proposal) { p.Size = proof.MaxBlockBytes + 1 }),
		"odd name":    resigned(n.Owner, func(p *proof.Proposal) { p.Name = "a\x00b" }),
		"one steward": func(p *proof.Proof) {
			q := &p.Charter.Anchor.Epoch.Stewards
			*q = proof.Quorum{Signers: 1, Signatures: q.Signatures[:1]}
		},
		"empty name":                 resigned(n.Owner, func(p *proof.Proposal) { p.Name = "" }),
		"name not UTF-8":             resigned(n.Owner, func(p *proof.Proposal) { p.Name = "a\xed\xa0\x80" }),
		"name with U+0085":           resigned(n.Owner, func(p *proof.Proposal) { p.Name = "a\u0085" }),
		"seq of zero":                resigned(n.Owner, func(p *proof.Proposal) { p.Revision.Seq = 0 }),
		"its own parent":             resigned(n.Owner, func(p *proof.Proposal) { p.Parent = p.Revision }),
		"prunes itself":              resigned(n.Owner, func(p *proof.Proposal) { p.KeepFrom = proof.Revision{Term: p.Revision.Term, Seq: 2} }),
		"tombstone with content":     resigned(n.Owner, func(p *proof.Proposal) { p.Deleted = true }),
		"names another charter":      resigned(n.Owner, func(p *proof.Proposal) { p.Charter[0]++ }),
		"bid in another network":     resigned(n.Owner, func(p *proof.Proposal) { p.Network[0]++ }),
		"charter of another network": reissued(func(ch *proof.Charter) { ch.Network[0]++ }),
		"cohort of six":              reissued(func(ch *proof.Charter) { ch.Members = ch.Members[:6] }),
		"prefix of 25 bits":          reissued(func(ch *proof.Charter) { ch.Prefix = proof.NewBlockID(n.Owner.Key(), "atlas").Prefix(25) }),
		"term is not its epoch":      reissued(func(ch *proof.Charter) { ch.Term++ }),
		"charter off its epoch":      func(p *proof.Proof) { p.Charter.Anchor.Path.Siblings = []proof.Hash{{}} },
	}
}
