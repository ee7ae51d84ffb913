package ledger

import (
	"compress/gzip"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A recording is the blocks that a released program's own tests fed to its ledger, and what came of them there.
// It does not depend on today's test helpers, and is never made again.
type recording struct {
	txs     [][]byte // each once, since the stories have many in common
	stories []story
}

type story struct {
	name    string
	genesis []byte
	blocks  []recordedBlock
	end     proof.Hash // of the last snapshot
}

type recordedBlock struct {
	time  proof.Time
	txs   []int
	after [2]byte // the start of the snapshot's hash, which shows where a replay goes astray
}

func (r *recording) Code(c *codec.Coder) {
	codec.ListFunc(c, &r.txs, unlimited, func(tx *[]byte) { c.Bytes(tx, record.MaxTxBytes) })
	codec.ListFunc(c, &r.stories, unlimited, func(s *story) {
		c.String(&s.name, unlimited)
		c.Bytes(&s.genesis, unlimited)
		codec.ListFunc(c, &s.blocks, unlimited, func(b *recordedBlock) {
			codec.Uint(c, &b.time)
			codec.ListFunc(c, &b.txs, unlimited, func(i *int) { codec.Uint(c, i) })
			c.Fixed(b.after[:])
		})
		s.end.Code(c)
	})
}

// replay calls after with the hash of the snapshot that follows each block. Half way, it goes on from that snapshot.
func (r *recording) replay(t *testing.T, s *story, after func(block int, snapshot proof.Hash)) {
	g, err := proof.ParseGenesis(s.genesis)
	if err != nil {
		t.Fatal(err)
	}
	l := New(g)
	for i, b := range s.blocks {
		l.Begin(b.time)
		for _, k := range b.txs {
			tx, err := record.Parse(g, r.txs[k])
			if err != nil {
				t.Fatalf("a transaction of block %d no longer parses: %v", i, err)
			}
			_ = l.Apply(tx) // many were refused then, and must be now
		}
		l.End()
		snapshot := l.Snapshot()
		if after(i, sha256.Sum256(snapshot)); i == len(s.blocks)/2 {
			if l, err = Restore(g, snapshot); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// A steward replays its blocks at every start, and halts unless it reaches the state that it reached under the older program.
func TestTheBlocksOfReleasedLevelsReplayToTheSameSnapshots(t *testing.T) {
	paths, _ := filepath.Glob("testdata/level-*.blocks.gz")
	if len(paths) == 0 {
		t.Fatal("the recordings are missing")
	}
	for _, path := range paths {
		r := readRecording(t, path)
		for _, s := range r.stories {
			t.Run(filepath.Base(path)+"/"+s.name, func(t *testing.T) {
				t.Parallel()
				r.replay(t, &s, func(i int, snapshot proof.Hash) {
					if [2]byte(snapshot[:]) != s.blocks[i].after || i == len(s.blocks)-1 && snapshot != s.end {
						t.Fatalf("after block %d the state differs from the released program's; put the change under a test of Level", i)
					}
				})
			})
		}
	}
}

func readRecording(t *testing.T, path string) *recording {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := io.ReadAll(unpacked)
	r := new(recording)
	if err == nil {
		err = codec.Decode(encoded, r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}
