package steward_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A transcript collects a steward's log.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (tr *transcript) Write(p []byte) (int, error) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.text.Write(p)
}

func (tr *transcript) has(words string) error {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if !strings.Contains(tr.text.String(), words) {
		return fmt.Errorf("the log lacks %q:\n%s", words, &tr.text)
	}
	return nil
}

func (d *daemon) transcribe() *transcript {
	tr := new(transcript)
	d.config.Log = slog.New(slog.NewTextHandler(tr, nil))
	return tr
}

func (n *network) stopAll() {
	var stops sync.WaitGroup
	for _, d := range n.stewards {
		stops.Go(d.stop)
	}
	stops.Wait()
}

// backUp returns a copy of a stopped steward's folder.
func (n *network) backUp(d *daemon) string {
	backup := filepath.Join(n.TempDir(), "backup")
	n.must(os.CopyFS(backup, os.DirFS(d.config.Dir)))
	return backup
}

func TestStewardsWhoAllForgetSignNoEpochAgain(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	for disk, complaint := range map[string]string{"key alone": "has no ledger", "old backup": "older than an epoch that others hold"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			first := n.stewards[0]
			if disk == "key alone" {
				n.checkpointOften()
			}
			n.start(n.stewards...)
			p := n.join(first, 4)[0]
			n.route(first)
			n.stopAll()
			var forgetful []string
			for _, d := range n.stewards {
				dir := n.backUp(d)
				if disk == "key alone" {
					dir = t.TempDir()
					n.must(home.SetIdentity(dir, d.identity))
				}
				forgetful = append(forgetful, dir)
			}
			n.start(n.stewards...)
			epoch := n.advance(p, first, 1) // so the backups lack a single epoch, which a single peer has seen
			if disk == "old backup" {
				p.witness.Store(n.verifier)
			}
			n.stopAll()

			kept, log := first.config.Dir, first.transcribe()
			for i, d := range n.stewards {
				d.config.Dir = forgetful[i]
			}
			n.launch(n.stewards...)
			token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
			owner := proof.NewSecret()
			n.eventually("say what is wrong", func() error {
				for _, d := range n.stewards {
					if err := n.submit(d, owner, &record.Register{Admission: token.Admit(owner.Key())}); err == nil {
						t.Fatal("a second history has begun")
					}
				}
				return log.has(complaint)
			})

			// One steward that has the ledger is enough to go on from.
			first.stop()
			first.config.Dir = kept
			if disk == "key alone" { // it has pruned the first blocks, so an operator hands out its files
				n.stopAll()
				for _, d := range n.stewards[1:] {
					for _, part := range []string{"consensus/data", "consensus/checkpoints"} {
						n.must(os.RemoveAll(filepath.Join(d.config.Dir, part)))
						n.must(os.CopyFS(filepath.Join(d.config.Dir, part), os.DirFS(filepath.Join(kept, part))))
					}
				}
				n.launch(n.stewards[1:]...)
			}
			n.start(first)
			if got := n.advance(p, n.stewards[1], 1); got <= epoch || n.verifier.Equivocation() != nil {
				t.Errorf("the ledger went on from epoch %d to %d, and two epochs clash: %v", epoch, got, n.verifier.Equivocation())
			}
		})
	}
}

func TestTwoEpochsOfOneNumberAreKeptAndShown(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	d := n.stewards[0]
	n.start(n.stewards...)
	p := n.join(d, 4)[0]
	rival := proof.SignedEpoch{Epoch: n.route(d).Charter.Anchor.Epoch.Epoch}
	rival.Root[0]++
	for seat, signer := range n.stewards[:3] {
		if shown := insist[*wire.Ledger](n, n.client, d, &wire.AskLedger{Equivocation: wire.Witnessed{rival}}).Equivocation; len(shown) > 0 {
			t.Fatalf("an epoch with %d signatures was believed", seat)
		}
		rival.Stewards.Add(seat, signer.identity.Sign(rival.Hash()))
	}
	insist[*wire.Lease](n, p, d, &wire.Heartbeat{Witnessed: wire.Witnessed{rival}})

	d.stop()
	n.start(d)
	reader := proof.NewVerifier(n.genesis, 1)
	n.must(reader.Witness(insist[*wire.Ledger](n, n.client, d, new(wire.AskLedger)).Equivocation...))
	if pair := reader.Equivocation(); len(pair) != 2 || pair[0].Number != rival.Number {
		t.Errorf("after a restart the steward shows %v", pair)
	}
}

func TestRotationGoesOnWhateverTheClocksShow(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	const year = 365 * 24 * time.Hour
	n := newNetwork(t)
	var skews [4]atomic.Int64
	for i, d := range n.stewards {
		d.config.Now = func() time.Time { return time.Now().Add(time.Duration(skews[i].Load())) }
	}
	first := n.stewards[0]
	n.start(n.stewards...)
	peers := n.join(first, 4)
	founding, began := n.route(first).Charter, time.Now()

	for _, step := range []struct {
		to      [4]time.Duration
		restart bool
	}{
		{to: [4]time.Duration{-time.Hour, -time.Hour, -time.Hour, -time.Hour}},
		{to: [4]time.Duration{5 * year, 5 * year, 5 * year, 5 * year}, restart: true},
		{to: [4]time.Duration{-5 * year, 0, 0, 5 * year}},
	} {
		if step.restart {
			n.stopAll()
		}
		for i, by := range step.to {
			skews[i].Store(int64(by))
		}
		if step.restart {
			n.start(n.stewards...)
		}
		wall := func() time.Time { return time.Now().Add(step.to[1]) }
		n.eventually("agree on the wall time", func() error {
			if off := n.status(first).Time.Std().Sub(wall()); off.Abs() > patience {
				return fmt.Errorf("it is out by %v", off)
			}
			return nil
		})

		// A new voting key gets a term only once a timer has run out. The member's heartbeats stay as they were.
		p, key := peers[1], proof.NewSecret().Key()
		known := insist[*wire.Lease](n, p, first, p.heartbeat()).Peer
		n.commit(first, p.identity, &record.Enrol{Previous: known.Enrolment, VotingKey: key, Addrs: known.Addrs})
		n.eventually("give a restarted peer a term", func() error {
			ch := n.route(first).Charter
			if ch.Members[ch.Seat(p.id())].VotingKey != key || ch.Expires <= n.verifier.Now(proof.At(wall())) {
				return fmt.Errorf("term %d lacks its key, or has expired", ch.Term)
			}
			return nil
		})
		for _, d := range n.stewards {
			n.eventually("lease the term", func() error {
				if !insist[*wire.Lease](n, p, d, &wire.Heartbeat{VotingKey: key}).Seats[0].Leased {
					return errors.New("it is not leased")
				}
				return nil
			})
		}
		date := n.stamp(peers[0], first, proof.Hash(key)).Anchor.Epoch.Time
		if date >= founding.Expires || date < proof.At(began) {
			t.Errorf("with the clocks at %v, a proof of the first term would be stamped %v", step.to, date.Std())
		}
	}
	if status := n.status(first); status.Peers[record.Live] != len(peers) || status.Reports != [record.Events]uint64{} {
		t.Errorf("the clocks cost more than time: %+v", status)
	}
}

// The flag -flips adds random damage to the fixed cases. In one run with 60, the steward caught up every time. No reason for
// leaving it off is recorded, but each flip costs a restart. Give it after a change to how a steward checks its files. See
// journal/ledger.md.
var flips = flag.Int("flips", 0, "how many bits to flip at random, one at a time, in a steward's files")

func TestStewardWithAFlippedBitSaysSoAndCatchesUp(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.checkpointOften()
	other, d := n.stewards[0], n.stewards[3]
	n.start(n.stewards...)
	p := n.join(other, 4)[0]
	d.stop()
	n.start(d) // LevelDB turns its journal into a table
	dice := rand.New(rand.NewPCG(1, 2))

	matching := func(pattern string) (files []string) {
		n.must(filepath.WalkDir(d.config.Dir, func(path string, e fs.DirEntry, err error) error {
			name, _ := filepath.Rel(d.config.Dir, path)
			setAside := strings.Contains(name, "damaged") || strings.Contains(name, "replaced") // it never reads those again
			if info, _ := e.Info(); !e.IsDir() && info.Size() > 0 && strings.Contains(name, pattern) && name != "identity.key" && !setAside {
				files = append(files, path)
			}
			return err
		}))
		return files
	}
	// flip damages one of the files that match a pattern, and has the steward restart.
	flip := func(pattern string, at func(size int) int) *transcript {
		epoch := n.advance(p, other, 1)
		d.stop()
		// A steward that has just begun again from a checkpoint has no table yet, and may not have voted.
		for restarts := 0; len(matching(pattern)) == 0; restarts++ {
			if restarts == 5 {
				t.Fatalf("the steward keeps no file like %q", pattern)
			}
			n.start(d)
			epoch = n.advance(p, d, 1)
			d.stop()
		}
		files := matching(pattern)
		path := files[dice.IntN(len(files))]
		file, err := os.ReadFile(path)
		n.must(err)
		offset := at(len(file))
		t.Logf("flipping a bit at %d of %d in %s", offset, len(file), path)
		file[offset] ^= 1
		n.must(os.WriteFile(path, file, 0o600))
		log := d.transcribe()
		n.launch(d)
		if got := n.status(d).Epoch; got < epoch {
			t.Fatalf("its first answer is from epoch %d, want at least %d", got, epoch)
		}
		n.route(d)
		return log
	}
	for _, pattern := range []string{".ldb", "signed.json"} {
		n.must(flip(pattern, func(size int) int { return size / 3 }).has("damaged"))
	}
	for range *flips {
		flip("", dice.IntN)
	}
	// It votes and signs again, or the ledger would stop now.
	n.advance(p, other, 1)
	n.stewards[1].stop()
	n.advance(p, d, 1)
	if pair := n.verifier.Equivocation(); pair != nil {
		t.Errorf("two epochs are numbered %d", pair[0].Number)
	}
}

// The ledger stands still while the liar fills an honest steward's queue, so only the order in that queue counts, and no clock.
// The liar and a later owner use an invitation that admits one collection, which shows who came first.
func TestOneStewardCannotFillAnothersShareOfTheBlocks(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	liar, honest := n.stewards[0], n.stewards[1]
	n.start(n.stewards...)
	n.stewards[2].stop()
	n.stewards[3].stop()
	token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
	from := n.newNode(liar.identity)
	register := func(owner proof.Secret) *wire.Submit {
		return &wire.Submit{Tx: *record.Sign(n.genesis.Network, owner, &record.Register{Admission: token.Admit(owner.Key())})}
	}
	junk := &record.Observe{Heard: make([]proof.Key, record.MaxObserved)}
	for serial := range uint64(128) { // twice what the queue holds
		if serial == 32 { // more than the one bundle that can be under way
			insist[*wire.Done](n, from, honest, register(liar.identity))
		}
		_, _ = call[*wire.Done](from, honest, &wire.Submit{Tx: *record.SignSerial(n.genesis.Network, liar.identity, 1000+serial, junk)})
	}
	owner := proof.NewSecret()
	insist[*wire.Done](n, n.client, honest, register(owner))
	n.launch(n.stewards[2:]...)
	var registered []record.SignedCollection
	n.eventually("a registration", func() error {
		if registered = insist[*wire.Collections](n, n.client, honest, new(wire.ListCollections)).Collections; len(registered) == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	if registered[0].Owner != owner.Key() {
		t.Error("the registration waited behind the liar's transactions")
	}
}

// The steward that is away could have decided blocks with the restored one, and the peers need not know of those.
func TestARestoredStewardVotesWithoutAnotherOnlyOnItsOperatorsWord(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	other, away, restored := n.stewards[0], n.stewards[2], n.stewards[3]
	p := n.join(other, 4)[0]
	restored.stop()
	n.wipe(restored)
	epoch := n.advance(p, other, 2)
	away.stop()

	log := restored.transcribe()
	n.launch(restored)
	n.eventually("say what to do", func() error { return log.has("--without " + away.ID.String()) })
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		if _, err := call[*wire.Ledger](n.client, restored, new(wire.AskLedger)); err == nil {
			t.Fatal("it has voted on the word of two stewards and the peers")
		}
	}
	if w := insist[*wire.Waiting](n, n.client, restored, new(wire.AskWaiting)); w.Wait != wire.WaitForgetful || !slices.Equal(w.Missing, []proof.Key{away.ID}) {
		t.Errorf("it says %+v", w)
	}
	restored.stop()

	for _, id := range []proof.Key{restored.ID, p.id()} {
		restored.config.Without = []proof.Key{id}
		if err := steward.Run(t.Context(), restored.config); !errors.Is(err, steward.ErrWithout) {
			t.Errorf("told to do without itself or a peer: %v", err)
		}
	}
	restored.config.Without = []proof.Key{away.ID}
	n.launch(restored)
	if l := insist[*wire.Ledger](n, n.client, restored, new(wire.AskLedger)); l.Status.Epoch < epoch || !slices.Equal(l.Without, []proof.Key{away.ID}) {
		t.Errorf("it has gone from epoch %d to %d, without %v", epoch, l.Status.Epoch, l.Without)
	}
	n.advance(p, restored, 1)
}

// A charter that lasts for years would give its members as long to backdate a proof.
func TestTheStewardsClocksLeapOnlyIfThePeersDo(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const leap = 5 * 365 * 24 * time.Hour
	n := newNetwork(t)
	var skew atomic.Int64
	for _, d := range n.stewards {
		d.config.Now = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
	}
	first := n.stewards[0]
	n.start(n.stewards...)
	peers := n.join(first, 4)
	n.route(first)
	for _, p := range peers[1:] {
		p.clock.Store(new(time.Duration))
	}
	peers[0].clock.Store(new(leap))
	leapt := func() bool { return n.route(first).Charter.Expires > proof.At(time.Now().Add(leap/2)) }

	skew.Store(int64(leap))
	for _, restart := range []bool{false, true} {
		if restart {
			n.stopAll()
			n.start(n.stewards...)
		}
		time.Sleep(3 * time.Second) // a steward looks at its clock every second
		if n.advance(peers[0], first, 1); leapt() {
			t.Fatalf("a charter lasts until %v", n.route(first).Charter.Expires.Std())
		}
	}
	for _, p := range peers {
		p.clock.Store(new(leap))
	}
	n.eventually("follow a leap that is true", func() error {
		if !leapt() {
			return errors.New("the charter has expired")
		}
		return nil
	})
}

// Consensus starts again from its checkpoint while the steward, which has just been brought up to date, looks at its clock.
func TestAStewardWhoseLedgerHasGoneBackDoesNotTakeItselfForCaughtUp(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	d := n.stewards[0]
	n.advance(n.join(d, 4)[0], d, 1)
	epoch := n.status(d).Epoch
	d.stop()

	looks, resume, polls := make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
	pause := sync.OnceFunc(func() { close(looks); <-resume })
	d.config.Now = func() time.Time {
		now := time.Now()
		if bytes.Contains(debug.Stack(), []byte("catchUp")) {
			pause()
		}
		return now
	}
	d.config.WrapCaller = func(c rpc.Caller) rpc.Caller { return startSpy{c, polls} }
	n.launch(d)
	<-looks
	for _, other := range n.stewards[1:] {
		other.stop()
	}
	<-polls
	log := filepath.Join(d.config.Dir, "consensus", "data", "cs.wal")
	n.must(os.Rename(log, log+"-lost")) // which halts consensus
	<-polls
	close(resume)
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(20 * time.Millisecond) {
		if l, err := call[*wire.Ledger](n.client, d, new(wire.AskLedger)); err == nil && l.Status.Epoch < epoch {
			t.Fatalf("it was at epoch %d, and answers from epoch %d", epoch, l.Status.Epoch)
		}
	}
}

// A startSpy tells when consensus is about to start.
type startSpy struct {
	rpc.Caller
	polls chan struct{}
}

func (s startSpy) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if m, ok := request.(*wire.AskProgress); ok && m.Starting && len(s.polls) == 0 {
		s.polls <- struct{}{}
	}
	s.Caller.Go(to, request, timeout, done)
}

// The stewards return from a long outage, and the peers have yet to bear their clocks out.
func TestAnExpiredInvitationAdmitsNobodyWhileALeapIsHeldBack(t *testing.T) {
	t.Parallel()
	handInAfterALeap(t, 0)
}

func TestOneStewardCannotHandInAnInvitationThatExpiredInAnOutage(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	handInAfterALeap(t, 1)
}

// handInAfterALeap gives an expired invitation to the first steward. So many, from the first on, ignore the leap.
func handInAfterALeap(t *testing.T, liars int) {
	n := newNetwork(t)
	var skew atomic.Int64
	for _, d := range n.stewards[liars:] {
		d.config.Now = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
	}
	n.start(n.stewards...)
	for _, p := range n.join(n.stewards[0], 4) {
		p.clock.Store(new(time.Duration))
	}
	n.route(n.stewards[0])
	offer := record.Offer{For: record.ForCollections, Uses: 1, Expires: proof.At(time.Now().Add(time.Hour))}
	token, owner := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), offer), proof.NewSecret()
	skew.Store(int64(30 * 24 * time.Hour))
	plain := record.Register{Admission: token.Admit(owner.Key())}
	for _, body := range []record.Body{&record.Amend{Collection: owner.Key(), Register: plain}, &plain} {
		if n.submit(n.stewards[0], owner, body) == nil {
			t.Fatalf("the collection was admitted by a %T", body)
		}
	}
}
