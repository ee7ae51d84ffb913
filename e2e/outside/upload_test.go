package outside

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// A doomed writer is killed at some moment of each put, unless it has finished by then.
type doomed struct {
	*shell
	random *rand.Rand
	life   time.Duration // follows the time that a put takes
}

func (d *doomed) do(c *call, data []byte) {
	c.Began = now()
	limit := d.life/2 + time.Duration(d.random.Int64N(int64(d.life)))
	r := execute(limit, []string{"LANTERNPOST_HOME=" + d.home}, data, "lanternpost", append([]string{put, c.Block, "-", "--json"}, d.flags...)...)
	c.Ended, c.Code, c.Said = now(), r.code, r.stderr
	var answer struct{ Revision string }
	if r.decode(&answer) == nil {
		c.Revision, d.life = parseRevision(answer.Revision), d.life*3/4
	} else if r.code == -1 {
		c.Code, d.life = unknown, min(d.life*9/8, time.Second)
	}
}

// Members die and pause while they pass each other the pieces of large writes, and so do the writers.
func TestUploadsThatAreCutShortChangeNoAnswer(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	for i, block := range busy {
		l.also(n.newBrowser(), call{Client: "uploader of " + block, Op: put, Block: block}, mib>>i, time.Second)
		l.also(&doomed{n.newShell(), rand.New(rand.NewPCG(6, uint64(i))), 200 * time.Millisecond}, call{Client: "doomed " + block, Op: put, Block: block}, 300_000, time.Second)
	}
	peers, random := n.withRole("peer"), rand.New(rand.NewPCG(6, 9))
	for range 10 {
		random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		n.kill(peers[0])
		n.signal(syscall.SIGSTOP, peers[1])
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
		n.start(peers[0])
		n.signal(syscall.SIGCONT, peers[1])
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
	}
	l.works("after the outages")
	l.finish(0)
	n.awaitStatus("nobody is evicted", func(s status) bool { return s.Peers == 9 && s.Evicted == 0 })
}

// Every member is killed amid many large writes, and four lose their disks. Five had the bytes of
// each saved write, so one still does, even if that one was slow and far behind in its fetching.
func TestASavedUploadIsOnFiveDisks(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	peers := n.withRole("peer")
	slow, burnt := peers[:3], peers[3:]
	n.kill(slow...)
	n.startWith(slow, "--max-bandwidth", "300kB")
	l := n.newRecord()
	l.faults = anyLosses
	l.save("letter", 100)
	writes := puts("scan", 60)
	l.volley(writes, func(i int) int { return mib >> (i % 7) }, func() {
		for end := now() + patience; count(l.calls(), done) < 30 && now() < end; {
			time.Sleep(time.Millisecond)
		}
		n.kill(peers...)
		n.wipe(burnt...)
		n.start(peers...)
	})
	t.Logf("%d of %d writes were saved", count(writes, done), len(writes))
	for _, w := range writes {
		if w.saved() {
			l.survives(w)
		}
	}
	l.volley(reads(writes, false), small, func() {})
}
