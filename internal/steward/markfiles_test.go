package steward

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func markOnDisk(dir string, peer proof.Key) uint64 {
	return loadMarks(dir).Note(peer, wire.StoreMark{})
}

func numberedPeer(i int) (peer proof.Key) {
	binary.BigEndian.PutUint32(peer[:], uint32(i))
	return peer
}

// The earlier program may have stopped while its two files changed places.
func TestTheMarksOfAnEarlierProgramAreKept(t *testing.T) {
	peer, earlier := proof.Key{1}, stewardship.LoadMarks(nil)
	earlier.Note(peer, wire.StoreMark{Mark: 7})
	for _, path := range []func(string) string{marksPath, formerMarksPath} {
		files := markFiles{dir: t.TempDir()}
		must(t, os.WriteFile(path(files.dir), earlier.File(), 0o600), os.WriteFile(spareMarksPath(files.dir), make([]byte, 4096), 0o600))
		must(t, files.save(loadMarks(files.dir)))
		files.close()
		if left, _ := os.ReadDir(files.dir); markOnDisk(files.dir, peer) != 7 || len(left) != 2 {
			t.Errorf("the mark is %d, and the files are %v", markOnDisk(files.dir, peer), left)
		}
	}
}

func TestMarksOutlastAPowerCutAtAnyPointOfASave(t *testing.T) {
	files, peer, marks := markFiles{dir: t.TempDir()}, proof.Key{1}, stewardship.LoadMarks(nil)
	defer files.close()
	var logs [4][]byte
	for mark := range logs {
		marks.Note(peer, wire.StoreMark{Mark: uint64(mark)})
		must(t, files.save(marks))
		logs[mark], _ = os.ReadFile(marksLogPath(files.dir))
	}
	all, _ := os.ReadFile(marksPath(files.dir))
	restart := func(what string, all, log []byte, want uint64) {
		again := markFiles{dir: t.TempDir()}
		defer again.close()
		must(t, os.WriteFile(marksPath(again.dir), all, 0o600), os.WriteFile(marksLogPath(again.dir), log, 0o600))
		marks := loadMarks(again.dir)
		if got := marks.Note(peer, wire.StoreMark{}); got != want {
			t.Fatalf("%s: the mark is %d, and not %d", what, got, want)
		}
		must(t, again.save(marks))
		marks.Note(peer, wire.StoreMark{Mark: 9})
		if must(t, again.save(marks)); markOnDisk(again.dir, peer) != 9 {
			t.Fatalf("%s: the next mark is lost", what)
		}
	}
	for end := len(logs[2]); end < len(logs[3]); end += 5 {
		restart("the record is cut short", all, logs[3][:end], 2)
		restart("the record ends in zeros", all, append(slices.Clone(logs[3][:min(end, len(logs[2])+8)]), make([]byte, 200)...), 2)
	}
	restart("the record is whole", all, logs[3], 3)
	restart("the file is rewritten, and an older log is not yet emptied", marks.File(), logs[1], 3)
}

func TestTheLogOfMarksStaysBounded(t *testing.T) {
	const peers = 1000
	files, marks := markFiles{dir: t.TempDir()}, stewardship.LoadMarks(nil)
	defer files.close()
	for mark := range uint64(30) { // three times the bound
		for i := range peers {
			marks.Note(numberedPeer(i), wire.StoreMark{Mark: mark})
		}
		must(t, files.save(marks))
		if log, err := os.Stat(marksLogPath(files.dir)); err != nil || log.Size() > leastLogBytes || markOnDisk(files.dir, numberedPeer(peers-1)) != mark {
			t.Fatalf("after %d saves the log is too long, or lacks a mark: %v", mark, err)
		}
	}
}

// BenchmarkMarksOfAHundredThousandPeers has each peer send a new mark every 5 s. One round is 30 s, in which the log is begun anew once.
// It reports how long a lease waits, and how many goroutines that takes.
func BenchmarkMarksOfAHundredThousandPeers(b *testing.B) {
	const peers, rounds = 100_000, 6
	net := prooftest.New(3, 4)
	net.Genesis.Timing = proof.PublicTiming()
	c := Config{Dir: b.TempDir(), Genesis: net.Genesis, ConsensusListen: "127.0.0.1:0"}
	c.fillDefaults()
	s, err := open(b.Context(), c, net.Stewards[0], nil)
	must(b, err)
	for i := range peers {
		s.peerServer.Marks.Note(numberedPeer(i), wire.StoreMark{Mark: 1 << 39})
	}
	must(b, s.saveMarks())
	var keeping, replies sync.WaitGroup
	keeping.Go(s.keepMarks)
	b.Cleanup(keeping.Wait)

	var mu sync.Mutex
	var waits []time.Duration
	refused, goroutines, mark := 0, 0, uint64(1<<40)
	for b.Loop() {
		for i, began := 0, time.Now(); i < rounds*peers; i++ {
			due, peer := began.Add(time.Duration(i)*s.timing.Heartbeat.Std()/peers), numberedPeer(i%peers)
			time.Sleep(time.Until(due))
			mark++
			s.peerServer.Marks.Note(peer, wire.StoreMark{Mark: mark})
			replies.Add(1)
			answer := func(reply wire.Message) {
				mu.Lock()
				defer mu.Unlock()
				if waits = append(waits, time.Since(due)); !reply.(*wire.Lease).Seats[0].Leased {
					refused++
				}
				replies.Done()
			}
			if reply := s.afterMark(peer, &wire.Lease{Seats: []wire.SeatLease{{Leased: true}}}, answer); reply != nil {
				answer(reply)
			}
			goroutines = max(goroutines, runtime.NumGoroutine())
		}
		replies.Wait()
	}
	slices.Sort(waits)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, name)
	}
	b.ReportMetric(float64(refused), "refused")
	b.ReportMetric(float64(goroutines), "goroutines")
}

// A file system may give a removed file's number to the next thing that is made.
func TestASaveOfMarksNoticesAFolderInTheFilesPlace(t *testing.T) {
	for range 10 {
		files, marks := markFiles{dir: t.TempDir()}, stewardship.LoadMarks(nil)
		defer files.close()
		must(t, files.save(marks), os.Remove(marksPath(files.dir)), os.Mkdir(marksPath(files.dir), 0o700))
		marks.Note(proof.Key{1}, wire.StoreMark{Mark: 1})
		if files.save(marks) == nil {
			t.Fatal("the save succeeded, though the file is gone")
		}
	}
}
