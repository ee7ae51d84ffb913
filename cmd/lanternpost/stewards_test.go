package main

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

func TestProofsStayAnchoredAfterEveryStewardIsReplacedAndTheRetiredCannotForge(t *testing.T) {
	slow.EvenIfShort(t)
	if testing.Short() {
		t.Skip("changes the council five times")
	}
	f := found(t, 4)
	founders := slices.Clone(f.council)
	f.join("first")
	f.register()
	f.founder.put("atlas", "old")
	early, late := filepath.Join(f.dir, "early.proof"), filepath.Join(f.dir, "late.proof")
	f.founder.eventually("old", "get", "atlas", "--proof", early)
	for readProof(t, early).Stamp == nil {
		f.founder.run("get", "atlas", "--proof", early)
	}

	// One is added, then four are replaced, one at a time. The retired are switched off.
	f.admit("extra", f.council)
	for _, old := range founders {
		f.admit("heir-of-"+old.name, f.council[1:])
		old.Stop(patience)
		f.founder.put("diary", old.name+" has gone")
	}

	// One loses its disk, and comes back with its key alone. Another then dies, so that its word is needed.
	// Five stewards bear one fault at a time, and one that has yet to catch up is a fault.
	f.awaitCatchingUp(f.council[4], 1)
	lost := f.council[0]
	lost.Kill()
	<-lost.Exited()
	for _, name := range []string{"consensus", "annals", "epochs"} {
		check(t, os.RemoveAll(filepath.Join(f.dir, lost.name, name)))
	}
	f.serve(lost)
	f.awaitCatchingUp(lost, 2)
	f.council[1].Stop(patience)
	f.founder.run("grant", f.machine("writer").run("key"))

	reader := f.reader()
	reader.eventually(`"anchored":true`, "get", "atlas", "--json", "-o", os.DevNull, "--proof", late)
	f.founder.put("diary", "new")
	reader.eventually(`"anchored":true`, "get", "diary", "--json", "-o", os.DevNull)

	// The founder has seen the changes, and the first genesis file has not.
	outsider := userOf(t, t.TempDir(), "--genesis", f.genesis)
	expectAll(t, f.founder.run("verify", late, "--json"), `"anchored"`)
	expectAll(t, outsider.run("verify", early, "--json"), `"anchored"`)
	expectAll(t, f.founder.expect(9, "", "verify", early, "--json"), `"unchecked"`) // valid still, but it left before it had bridges
	f.founder.eventually(`"anchored"`, "verify", early, "--json", "--refresh")

	expectAll(t, outsider.expect(9, "", "verify", late, "--json"), `"unchecked"`) // its bridges are from a change that this genesis lacks
	recent := filepath.Join(f.dir, "recent.proof")
	f.founder.eventually("new", "get", "diary", "--proof", recent)
	expectAll(t, outsider.expect(4, "", "verify", recent, "--json", "--allow-unconfirmed"), `"unchecked"`)
	for _, file := range []string{early, late, recent} {
		reader.eventually(`"compared":false`, "verify", file, "--json", "--refresh")
	}
	rotten := readProof(t, late)
	rotten.Charter.Anchor.Epoch.Bridge.Siblings[0][0] ^= 1
	altered, err := rotten.MarshalBinary()
	check(t, err)
	outsider.expect(7, string(altered), "verify", "-") // its two bridges do not meet

	forged := f.forge(founders, readProof(t, late))
	expectAll(t, outsider.expect(9, "", "verify", forged, "--json"), `"unchecked"`) // good enough, but for its bridge
	f.founder.expect(7, "", "verify", forged)                                       // its bridge is another epoch's
	bare := readProof(t, forged)
	bare.Charter.Anchor.Epoch.Bridge = proof.Path{}
	file, err := bare.MarshalBinary()
	check(t, err)
	expectAll(t, f.founder.expect(9, string(file), "verify", "-", "--json"), `"unchecked"`)
	expectAll(t, f.founder.expect(9, string(file), "verify", "-", "--json", "--refresh"), `"unanchored"`)
}

// admit has the council vote for those who stay and a newcomer, as the operator's guide says.
func (f *federation) admit(name string, staying []*steward) {
	newcomer := f.newSteward(name)
	next := append(slices.Clone(staying), newcomer)
	f.founder.run("stewards")
	f.machine(name).run("stewards", "--genesis", home.GenesisPath(filepath.Join(f.dir, "founder")))
	f.serve(newcomer)
	for _, voter := range staying[:proof.Council(make([]proof.Steward, len(f.council))).Quorum()] {
		f.machine(voter.name).eventually("voted", append([]string{"nominate"}, slate(next)...)...)
	}
	f.founder.eventually(newcomer.id, "stewards")
	f.council = next
}

// awaitCatchingUp waits until a steward has logged so many times that it has caught up.
func (f *federation) awaitCatchingUp(s *steward, times int) {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if log, _ := os.ReadFile(filepath.Join(f.dir, s.name+".log")); strings.Count(string(log), `msg="caught up"`) >= times {
			return
		} else if time.Now().After(deadline) {
			f.t.Fatalf("%s has not caught up", s.name)
		}
	}
}

// forge has retired stewards sign a charter of their own making, in the place of a real one and with its bridge.
func (f *federation) forge(retired []*steward, real *proof.Proof) (path string) {
	p, voter := &proof.Proof{Proposal: real.Proposal, Charter: real.Charter}, proof.SecretFromSeed(sha256.Sum256(nil))
	p.Charter.Members = []proof.Member{{ID: voter.Key(), VotingKey: voter.Key()}}
	epoch := &p.Charter.Anchor.Epoch
	p.Charter.Anchor.Path, epoch.Root, epoch.Stewards = proof.Path{}, p.Charter.Hash(), proof.Quorum{}
	for seat, s := range retired[:3] {
		epoch.Stewards.Add(seat, f.identity(s.name).Sign(epoch.Hash()))
	}
	p.Proposal.Charter = p.Charter.Hash()
	p.Proposal.Sign(f.identity("founder"))
	p.Votes.Add(0, voter.Sign(proof.VoteDigest(p.Proposal.Hash())))

	file, err := p.MarshalBinary()
	check(f.t, err)
	path = filepath.Join(f.dir, "forged.proof")
	check(f.t, os.WriteFile(path, file, 0o644))
	return path
}

func (f *federation) identity(name string) proof.Secret {
	secret, err := home.Identity(filepath.Join(f.dir, name))
	check(f.t, err)
	return secret
}

func readProof(t *testing.T, path string) *proof.Proof {
	file, err := os.ReadFile(path)
	check(t, err)
	p := new(proof.Proof)
	check(t, p.UnmarshalBinary(file))
	return p
}
