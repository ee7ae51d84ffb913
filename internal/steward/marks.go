package steward

import (
	"math"
	"os"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxMarks leaves room for the peers who are away, too.
const maxMarks = 4 * maxConnections

var marksFormat = codec.Format{Name: "file of marks", Magic: "LPM", Version: 1}

// Marks are how far each peer's store had got, by which a peer can tell that it is a backup.
// The marks that matter are of peers that are down, and cannot say them again, so they are saved.
type marks struct {
	path    string
	byPeer  *recent.Map[proof.Key, peerMark]
	unsaved atomic.Bool
}

type peerMark struct {
	peer proof.Key
	wire.StoreMark
}

func (m *peerMark) Code(c *codec.Coder) {
	m.peer.Code(c)
	m.StoreMark.Code(c)
}

type markList []peerMark

func (l *markList) Code(c *codec.Coder) { codec.List(c, (*[]peerMark)(l), maxMarks) }

// openMarks does without a file that it cannot read: peers go by several stewards' word.
func openMarks(path string) *marks {
	m := &marks{path: path, byPeer: recent.New[proof.Key, peerMark](maxMarks)}
	var saved markList
	file, _ := os.ReadFile(path)
	if marksFormat.Decode(file, &saved) == nil {
		for _, mark := range saved {
			m.byPeer.Put(mark.peer, mark)
		}
	}
	return m
}

// note returns the highest mark heard of a peer's store.
func (m *marks) note(peer proof.Key, heard wire.StoreMark) uint64 {
	last, _ := m.byPeer.Get(peer)
	if last.Store == heard.Store && last.Mark >= heard.Mark {
		return last.Mark
	}
	m.byPeer.Put(peer, peerMark{peer, heard})
	m.unsaved.Store(true)
	return heard.Mark
}

func (m *marks) save() error {
	if !m.unsaved.Swap(false) {
		return nil
	}
	all := markList(m.byPeer.Values(math.MaxInt))
	err := durable.WriteFile(m.path, marksFormat.Encode(&all), 0o600)
	if err != nil {
		m.unsaved.Store(true)
	}
	return err
}

// keepMarks saves the marks once in a lease, and when the steward stops.
func (s *steward) keepMarks() {
	for running := true; running; {
		running = s.sleep(s.timing.Lease.Std())
		if err := s.marks.save(); err != nil {
			s.Log.Warn("the peers' marks are not saved", "err", err)
		}
	}
}
