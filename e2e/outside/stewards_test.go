package outside

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// keepOnlyKeys empties the folders of stopped nodes, but for their identities.
func (n *network) keepOnlyKeys(nodes ...*node) {
	for _, node := range nodes {
		entries, err := os.ReadDir(node.Dir)
		must(n.t, err)
		for _, entry := range entries {
			if entry.Name() != "identity.key" {
				must(n.t, os.RemoveAll(filepath.Join(node.Dir, entry.Name())))
			}
		}
	}
}

// startWith starts nodes with more flags, for this once.
func (n *network) startWith(nodes []*node, flags ...string) {
	for _, node := range nodes {
		usual := node.Argv
		node.Argv = slices.Concat(usual, flags)
		n.start(node)
		node.Argv = usual
	}
}

// advance has the ledger issue new terms, and returns its epoch then.
func (l *load) advance() (epoch int) {
	n := l.net
	n.awaitStatus("all is well", func(s status) bool { epoch = s.Epoch; return s.State == ok })
	peer := n.withRole("peer")[0]
	n.kill(peer)
	n.start(peer)
	before := epoch
	n.awaitStatus("a restarted peer is seated", func(s status) bool { epoch = s.Epoch; return s.State == ok && s.Epoch > before })
	return epoch
}

// epochBytes grows with each epoch that a steward has seen signed. Three can sign one while the
// fourth is a block behind, and if all are killed just then, the folder of that one is not whole.
func (n *network) epochBytes(steward *node) int64 {
	info, err := os.Stat(filepath.Join(steward.Dir, "epochs"))
	must(n.t, err)
	return info.Size()
}

// Stewards come back with less than they had. Until one of them has the whole ledger
// again they must wait, and afterwards they must go on from where it was.
func TestForgetfulStewardsStartNoSecondLedger(t *testing.T) {
	onlyIfLong(t)
	t.Parallel()
	for name, comeBack := range map[string]func(n *network, stewards []*node, rollBack func()){
		"keys alone": func(n *network, stewards []*node, _ func()) {
			n.keepOnlyKeys(stewards...)
			n.start(stewards...)
		},
		"told to found": func(n *network, stewards []*node, _ func()) {
			n.keepOnlyKeys(stewards...)
			n.startWith(stewards, "--found")
		},
		"rolled back": func(n *network, stewards []*node, rollBack func()) {
			rollBack()
			n.start(stewards...)
		},
		"rolled back in a power cut": func(n *network, stewards []*node, rollBack func()) {
			n.kill(n.withRole("peer")...)
			rollBack()
			n.start(n.Nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7)
			l := n.startLoad()
			stewards := n.withRole("steward")
			letter, _ := l.save("letter", 100)
			rollBack := n.backUpWhole(stewards...)
			epoch := l.advance()
			time.Sleep(marked) // for the peers to hear of it
			n.kill(stewards...)
			slices.SortStableFunc(stewards, func(a, b *node) int { return cmp.Compare(n.epochBytes(b), n.epochBytes(a)) })
			whole := stewards[0].Dir + ".whole"
			must(t, os.CopyFS(whole, os.DirFS(stewards[0].Dir)))
			comeBack(n, stewards, rollBack)

			for end := now() + 15*time.Second; now() < end; {
				if k := n.look("status"); k.State == ok {
					t.Fatalf("no steward has epoch %d, and yet %+v", epoch, k)
				}
			}
			n.awaitVerdict(degraded, "steward")
			l.isNewest(letter)

			n.kill(stewards[0])
			must(t, errors.Join(os.RemoveAll(stewards[0].Dir), os.Rename(whole, stewards[0].Dir)))
			n.start(stewards[0])
			l.works("once one steward has its folder again")
			if later := l.advance(); later <= epoch {
				t.Errorf("the ledger was at epoch %d, and is now at %d", epoch, later)
			}
			l.finish(0)
		})
	}
}

// If every node forgets, nothing can stop a second ledger. A client that has seen both must say so.
func TestTwoLedgersAreReportedByWhoeverSeesBoth(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	rollBack := n.backUpWhole(n.Nodes...)
	l := &load{net: n}
	witness := n.newShell()
	live := func() {
		for i := range 20 {
			eventually(t, "a block is saved", func() error {
				c := &call{Op: put, Block: fmt.Sprint("page", i)}
				if l.call(witness, c, 100); !c.saved() {
					return errors.New(c.Said)
				}
				return nil
			})
		}
	}
	l.advance()
	live()
	survivor := n.withRole("peer")[6]
	n.kill(n.Nodes...)
	must(t, os.CopyFS(survivor.Dir+".whole", os.DirFS(survivor.Dir)))
	rollBack()
	n.start(slices.DeleteFunc(slices.Clone(n.Nodes), func(node *node) bool { return node == survivor })...)
	witness = n.newShell()
	live()
	for _, peer := range n.withRole("peer")[:2] {
		n.kill(peer)
		n.start(peer)
		live()
	}

	must(t, errors.Join(os.RemoveAll(survivor.Dir), os.Rename(survivor.Dir+".whole", survivor.Dir)))
	n.start(survivor)
	n.reported("the second ledger", func(f finding) bool { return f.Kind == "equivocation" })
	n.awaitVerdict(damaged, "epoch")
}

// Each file of a steward has a bit flipped in turn. Another steward is then stopped, so that its vote is needed.
func TestAStewardWithAFlippedBitRecovers(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	stewards, random := n.withRole("steward"), rand.New(rand.NewPCG(7, 0))
	victim := stewards[0]
	l.advance()
	for _, part := range []string{"blockstore.db", "state.db", "cs.wal", "signed.json", "addresses.json", "checkpoints", "epochs", "marks", "witnessed", ""} {
		n.kill(victim)
		var flipped int
		must(t, filepath.WalkDir(victim.Dir, func(path string, d fs.DirEntry, err error) error {
			name := strings.TrimPrefix(path, victim.Dir)
			if err != nil || d.IsDir() || !strings.Contains(name, part) || name == "/identity.key" || name == "/genesis.json" {
				return err
			}
			flipped++
			return flipFile(path, anywhere(random, 1))
		}))
		n.start(victim)
		n.awaitStatus(fmt.Sprintf("it is back, with %d files of %q damaged", flipped, part), func(s status) bool {
			if !alive(victim.process) {
				t.Fatalf("a flipped bit in %q ended the steward", part)
			}
			return s.State == ok
		})
	}
	n.kill(stewards[1])
	n.kill(n.withRole("peer")...)
	n.start(n.withRole("peer")...)
	l.works("with the vote of the steward that was damaged")
	l.finish(0)
}

// vote has three stewards of the four carry a motion. What it decides must wait for the third.
func (n *network) vote(undecided func(), args ...string) {
	n.t.Helper()
	for i, steward := range n.withRole("steward")[1:] {
		if i == 2 {
			undecided()
		}
		script{n.t, n, steward.Dir}.exits(done, args...)
	}
}

func TestAQuorumOfStewardsEvictsAndPardons(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 8)
	l := n.startLoad()
	l.save("letter", 5000)
	convict := n.whole("letter")[0]
	evicted := func(count int) func() {
		return func() {
			n.awaitStatus(fmt.Sprint(count, " are evicted"), func(s status) bool { return s.Evicted == count && s.Peers == 8-count })
		}
	}
	script{t, n, n.Home}.exits(badInput, "evict", convict.ID)
	n.vote(evicted(0), "evict", convict.ID)
	evicted(1)()
	n.reported("the eviction", func(f finding) bool { return f.Kind == "eviction" && f.Peer == convict.ID })

	n.kill(n.Nodes...)
	n.start(n.Nodes...)
	l.works("after a power cut")
	if slices.Contains(n.whole("letter"), convict) {
		t.Error("an evicted peer has its seat")
	}
	script{t, n, convict.Dir}.exits(badInput, "pardon", convict.ID)
	n.vote(evicted(1), "pardon", convict.ID)
	evicted(0)()

	n.kill(n.whole("letter")[slices.IndexFunc(n.whole("letter"), func(peer *node) bool { return peer != convict })])
	if !slices.Contains(n.whole("letter"), convict) {
		t.Error("the pardoned peer is not seated, though nobody else is left")
	}
	l.works("with the pardoned peer")
	l.finish(0)
}

func TestACancelledInvitationAdmitsNobody(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	stranger := func() script { home, _ := n.newHome(); return script{t, n, home} }
	register := func(code int, invitation string) func() {
		return func() { stranger().exits(code, "register", invitation, "--genesis", n.Genesis) }
	}
	invite := func() string { return n.asOwner("invite", "collection", "--quota", "10GB", "--uses", "10") }
	byInviter, byStewards, forPeers, last := invite(), invite(), n.asOwner("invite", "peer", "--uses", "10"), invite()

	register(done, byInviter)()
	thief := stranger()
	thief.exits(done, "key")
	thief.exits(badInput, "invitations", "cancel", byInviter, "--genesis", n.Genesis)
	n.asOwner("invitations", "cancel", byInviter)
	n.asOwner("invitations", "cancel", forPeers) // before its first use
	n.vote(register(done, byStewards), "invitations", "cancel", byStewards)

	stewards := n.withRole("steward")
	n.kill(stewards...)
	n.keepOnlyKeys(stewards[0])
	n.start(stewards...)
	l.advance()
	register(badInput, byInviter)()
	register(badInput, byStewards)()
	stranger().exits(badInput, "join", forPeers, "--genesis", n.Genesis, "--listen", "127.0.0.1:0")

	n.vote(func() {}, "inviters", "add", strings.TrimSpace(thief.exits(done, "key").stdout))
	n.vote(register(done, last), "inviters", "remove", n.Collection)
	register(badInput, last)()
	register(done, strings.TrimSpace(thief.exits(done, "invite", "collection", "--quota", "10GB").stdout))()
	l.works("for those whom the removed inviter had admitted")
	l.finish(0)
}

// blames wants writes to fail, by command line and by gateway, with an error that names one cause and no other.
func (l *load) blames(cause string) {
	l.net.t.Helper()
	words := map[string]string{"stewards": "the stewards are not working", "cohort": "cohort is not working", "offline": "nobody answers"}
	for _, client := range []client{l.net.newShell(), l.net.newBrowser()} {
		var c *call
		eventually(l.net.t, "a write fails", func() error {
			c = &call{Client: "accuser", Op: put, Block: "complaint"}
			if l.call(client, c, 100); c.saved() {
				return errors.New("it was saved")
			}
			return nil
		})
		_, overHTTP := client.(*browser)
		if overHTTP && c.Cause != cause || !overHTTP && !strings.Contains(c.Said, words[cause]) {
			l.net.t.Errorf("the cause is %q, but %+v", cause, c)
		}
	}
}

func TestAnErrorNamesItsTrueCause(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	stewards, peers := n.withRole("steward"), n.withRole("peer")
	for _, tc := range []struct {
		cause, words string
		nodes        []*node
	}{
		{"stewards", "steward", stewards[:2]},
		{"stewards", "steward", stewards},
		{"stewards", "steward", slices.Concat(stewards[2:], peers[:1])},
		{"cohort", "cannot save writes", peers[:3]},
		{"cohort", "cannot save writes", slices.Concat(stewards[:1], peers[4:])},
		{"offline", "", n.Nodes},
	} {
		for _, kill := range []bool{true, false} {
			n.awaitVerdict(ok, "")
			if kill {
				n.kill(tc.nodes...)
			} else {
				n.signal(syscall.SIGSTOP, tc.nodes...)
			}
			if k := n.look("status"); k.State == ok || !k.mentions(tc.words) {
				t.Errorf("want a reason with %q, have %+v", tc.words, k)
			}
			l.blames(tc.cause)
			if kill {
				n.start(tc.nodes...)
			} else {
				n.signal(syscall.SIGCONT, tc.nodes...)
			}
		}
	}
	l.works("in the end")
	l.finish(0)
}

// The stewards still answer peers and clients, but no longer hear one another.
func TestAStuckLedgerIsNotOk(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	var cut atomic.Bool
	for _, steward := range n.withRole("steward") {
		n.kill(steward)
		address := &steward.Argv[slices.Index(steward.Argv, "--consensus")+1]
		*address = forward(t, *address, &cut)
		n.start(steward)
	}
	l := n.startLoad()
	l.advance()

	cut.Store(true)
	n.awaitVerdict(degraded, "rotation has stopped")
	n.kill(n.withRole("peer")[:3]...)
	n.start(n.withRole("peer")[:3]...)
	l.blames("stewards")
	cut.Store(false)
	l.works("once the stewards hear one another")
	l.finish(0)
}

// forward passes connections on to the same port at another loopback address, which it returns. Nothing passes during a cut.
func forward(t *testing.T, from string, cut *atomic.Bool) (to string) {
	listener, err := net.Listen("tcp", from)
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	to = strings.Replace(from, "127.0.0.1", "127.0.0.2", 1)
	pass := func(dst, src net.Conn) {
		defer dst.Close()
		for !cut.Load() {
			if _, err := io.CopyN(dst, src, 1024); err != nil {
				return
			}
		}
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", to); err != nil {
				in.Close()
			} else {
				go pass(in, out)
				go pass(out, in)
			}
		}
	}()
	return to
}
