package outside

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// joinAs starts a new peer of some operator's.
func (n *network) joinAs(operator string) *node {
	home, _ := n.newHome()
	peer := &node{Role: "peer", Dir: home, ID: script{n.t, n, home}.answers("id", "key")["id"].(string)}
	peer.Argv = []string{
		filepath.Join(bin, "lanternpost"), "peer", "--home", home, "--genesis", n.Genesis, "--listen", "127.0.0.1:0",
		"--invitation", n.asOwner("invite", "peer", "--operator", operator),
	}
	n.Nodes = append(n.Nodes, peer)
	n.start(peer)
	return peer
}

// Each founder's folder is deleted as soon as `leave` says that it may be. The
// newcomers crash meanwhile, and a steward is down.
func TestAllTheFoundersLeaveAtOnceUnderLoad(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	founders := n.withRole("peer")
	for i := range 40 {
		l.retry(put, fmt.Sprint("heirloom", i), 100+i*i*600)
	}
	var heirs []*node
	for i := range 8 {
		heirs = append(heirs, n.joinAs(fmt.Sprint("heir", i)))
	}
	n.kill(n.withRole("steward")[0])

	var leaving sync.WaitGroup
	for _, peer := range founders {
		leaving.Go(func() {
			if r := lanternpost(peer.Dir, nil, "leave"); r.code != done {
				t.Errorf("%s: %v", peer.Dir, r)
			} else if err := os.RemoveAll(peer.Dir); err != nil {
				t.Error(err)
			}
		})
	}
	for _, peer := range heirs {
		time.Sleep(2 * time.Second)
		n.kill(peer)
		n.start(peer)
	}
	leaving.Wait()
	for _, peer := range founders {
		n.awaitEnd(peer.process)
		peer.process = nil
	}
	l.works("with none of the founders")
	l.finish(0)
	n.awaitStatus("nobody is evicted", func(s status) bool { return s.Peers == 8 && s.Evicted == 0 && s.Backlog == 0 })
	for _, f := range n.findings() {
		if slices.Contains([]string{"loss", "unbacked", "write-off", "corruption", "unanchored", "fork"}, f.Kind) {
			t.Errorf("leaving in good order led to %+v", f)
		}
	}
}

func TestAPeerThatIsAlwaysFullIsReportedAndNotEvicted(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	for range 20 {
		l.retry(put, "letter", mib)
	}
	full := n.whole("letter")[0]
	n.kill(full)
	roomy := full.Argv
	full.Argv = append(slices.Clone(roomy), "--max-disk", "16MB")
	n.start(full)
	for i := range 40 {
		l.retry(put, fmt.Sprint("parcel", i), 4096)
	}
	l.retry(put, "letter", 4096)
	if slices.Contains(n.whole("letter"), full) {
		t.Error("a peer went over its limit on disk")
	}
	n.reported("the omission", func(f finding) bool { return f.Kind == "omission" && f.Peer == full.ID })
	n.kill(full)
	full.Argv = roomy
	n.start(full)
	l.works("with room again")
	l.finish(0)
	n.awaitStatus("it is back, and not evicted", func(s status) bool { return s.Peers == 9 && s.Evicted == 0 })
}

// A peer has given up its seats and is waiting out its grace, which is a day with the public timings.
// Meanwhile stewards are replaced one at a time, as docs/operating.md says.
func TestAPeerHandsItsCopiesOverAfterStewardsAreReplaced(t *testing.T) {
	slow.Test(t)
	onlyIfLong(t)
	t.Parallel()
	for name, replaced := range map[string]int{"none": 0, "three": 3} {
		t.Run(name, func(t *testing.T) {
			const grace = 90 * time.Second
			n := foundNetwork(t, 8, map[string]string{"release": grace.String()}, "--timing", "local", "--seats-per-peer", "1")
			owner := script{t, n, n.Home}
			owner.put("letter", "saved")
			leaver := n.whole("letter")[0]
			began, left := time.Now(), make(chan result, 1)
			go func() {
				left <- execute(grace+90*time.Second, []string{"LANTERNPOST_HOME=" + leaver.Dir}, nil, "lanternpost", "leave")
			}()
			eventually(t, "the leaver has lost its seat", func() error {
				if slices.Contains(n.whole("letter"), leaver) {
					return errors.New("it is still seated")
				}
				return nil
			})
			time.Sleep(3 * time.Second)

			council := n.withRole("steward")
			for range replaced {
				council = n.replaceFirstSteward(council)
			}
			t.Logf("%d stewards were replaced within %.0f s", replaced, time.Since(began).Seconds())
			if r := <-left; r.code != done {
				log := strings.Split(string(owner.read(filepath.Join(n.dir, filepath.Base(leaver.Dir)+".log"))), "\n")
				t.Errorf("%.0f s after it began, with a grace of %v, leave has not ended. The peer's log ends:\n%s",
					time.Since(began).Seconds(), grace, strings.Join(log[max(len(log)-3, 0):], "\n"))
			} else {
				n.awaitEnd(leaver.process)
				leaver.process = nil
			}
		})
	}
}

// With the public timers, the rounds in which holders fetch stamps and bridges are ten minutes apart.
func TestProofsStayAnchoredWhenStewardsAreReplacedInQuickTurn(t *testing.T) {
	onlyIfLong(t)
	n := foundNetwork(t, 7, map[string]string{"stamp": "10m"}, "--timing", "local", "--seats-per-peer", "1")
	n.newRecord().save("letter", 100)
	council := n.withRole("steward")
	for range 3 {
		council = n.replaceFirstSteward(council)
	}
	eventually(t, "the letter is anchored", func() error {
		var answer struct{ Anchored bool }
		if r := n.asStranger("get", "letter", "--json", "-o", filepath.Join(n.dir, "letter")); r.decode(&answer) != nil || !answer.Anchored {
			return errors.New(r.String())
		}
		return nil
	})
}

func TestHomesThatWereIdleWhileEveryStewardWasReplacedFindTheNewOnes(t *testing.T) {
	onlyIfLong(t)
	n := foundNetwork(t, 7, nil, "--timing", "local", "--seats-per-peer", "1")
	owner, genesis := script{t, n, n.Home}, filepath.Join(n.dir, "reseeded.json")
	owner.exits(done, "reseed", "-o", genesis)
	invitation, another := n.asOwner("invite", "collection", "--quota", "10GB"), n.asOwner("invite", "collection", "--quota", "10GB")
	unused, _ := n.newHome()
	gateway := n.through(unused) // its genesis has no seeds
	crashed, _ := n.newHome()
	beforeCrash := n.through(crashed)
	council := n.withRole("steward")
	for range 4 {
		council = n.replaceFirstSteward(council)
	}
	idle := func() script {
		home, _ := n.newHome()
		return script{t, n, home}
	}
	if reasons := fmt.Sprint(idle().answers("state", "status", "--genesis", genesis)["reasons"]); strings.Contains(reasons, "stewards are out of reach") {
		t.Errorf("a first status says %s", reasons)
	}
	idle().exits(done, "stewards", "--genesis", genesis)
	idle().exits(done, "register", invitation, "--genesis", genesis)
	eventually(t, "a gateway that had served nothing finds the way", func() error {
		if r := gateway.request("GET", "/v1/blocks/"+n.Collection+"/nothing", nil); r.code() != absent {
			return errors.New(r.String())
		}
		return nil
	})
	must(t, beforeCrash.up.Kill())
	script{t, n, crashed}.exits(done, "register", another) // its home has no seeds, and only the routes that it saved
}

// replaceFirstSteward returns the new council.
func (n *network) replaceFirstSteward(council []*node) []*node {
	serving := script{n.t, n, council[1].Dir}
	serving.exits(done, "stewards")
	home, _ := n.newHome()
	host, genesis := newAddress(), home+".genesis.json"
	must(n.t, os.WriteFile(genesis, serving.read(filepath.Join(serving.home, "genesis.json")), 0o644))
	heir := &node{Role: "steward", ID: script{n.t, n, home}.answers("id", "key")["id"].(string), Dir: home, Argv: []string{
		filepath.Join(bin, "lanternpost"), "steward", "--home", home, "--genesis", genesis, "--listen", host + ":4640", "--consensus", host + ":4641",
	}}
	n.Nodes = append(n.Nodes, heir)
	n.start(heir)

	next, nominate := append(slices.Clone(council[1:]), heir), []string{"nominate"}
	for _, s := range next {
		nominate = append(nominate, "--steward", fmt.Sprintf("%s,%s,%s", s.ID, s.flag("--listen"), s.flag("--consensus")))
	}
	for _, voter := range council[1:] {
		eventually(n.t, "a steward votes", func() error {
			if r := lanternpost(voter.Dir, nil, nominate...); r.code != done {
				return errors.New(r.String())
			}
			return nil
		})
	}
	eventually(n.t, "the heir has caught up", func() error {
		if log, _ := os.ReadFile(filepath.Join(n.dir, filepath.Base(home)+".log")); !strings.Contains(string(log), `msg="caught up"`) {
			return errors.New("not yet")
		}
		return nil
	})
	time.Sleep(3 * time.Second) // for every peer to hear of it
	n.shutDown(council[0])
	return next
}

// A volunteer keeps a collection in the same home as the peer. Its identity.key is the only way to write to that.
func TestLeaveDoesNotOfferTheKeyOfACollectionForDeletion(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 8)
	home := n.withRole("peer")[0].Dir
	s := script{t, n, home}
	if r := lanternpost(home, nil, "register", n.asOwner("invite", "collection", "--quota", "10GB")); r.code != done {
		return // to refuse a peer's home would do as well
	}
	eventually(t, "the volunteer's letter is saved", func() error {
		return lanternpost(home, nil, "put", "letter", s.file("letter", []byte("dear all")), "--json").decode(new(any))
	})
	r := s.exits(done, "leave")
	n.withRole("peer")[0].process = nil
	if strings.Contains(r.stdout, home+" may be deleted") && !strings.Contains(r.stdout+r.stderr, "identity.key") {
		t.Errorf("%v", r)
	}
}
