package stewardship

import (
	"math"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxMarks leaves room for four times the peers that a steward can serve at once, since some are away.
const maxMarks = 4 << 16

var marksFormat = codec.Format{Name: "file of marks", Magic: "LPM", Version: 1}

// Marks are how far each peer's store had got, by which a peer can tell that it is a backup.
// The marks that matter are of peers that are down, and cannot say them again, so they are saved.
type Marks struct {
	byPeer  *recent.Map[proof.Key, peerMark]
	unsaved atomic.Bool
}

type peerMark struct {
	peer proof.Key
	wire.StoreMark
	signed proof.Signature // by the peer; it is not saved, and only the peer checks it
}

func (m *peerMark) Code(c *codec.Coder) {
	m.peer.Code(c)
	m.StoreMark.Code(c)
}

type markList []peerMark

func (l *markList) Code(c *codec.Coder) { codec.List(c, (*[]peerMark)(l), maxMarks) }

// CheckMarks returns an error if a newer program wrote the file.
func CheckMarks(file []byte) error { return marksFormat.RefuseNewer(file, new(markList)) }

// LoadMarks does without a file that it cannot read: peers go by several stewards' word.
func LoadMarks(file []byte) *Marks {
	m := &Marks{byPeer: recent.New[proof.Key, peerMark](maxMarks)}
	var saved markList
	if marksFormat.Decode(file, &saved) == nil {
		for _, mark := range saved {
			m.byPeer.Put(mark.peer, mark)
		}
	}
	return m
}

// Note returns the highest mark heard of a peer's store.
func (m *Marks) Note(peer proof.Key, heard wire.StoreMark) uint64 {
	reached, _ := m.NoteSigned(peer, heard, proof.Signature{})
	return reached
}

// NoteSigned is Note for a mark that the peer has signed. If a higher one was heard, it also returns the signature on that.
func (m *Marks) NoteSigned(peer proof.Key, heard wire.StoreMark, signed proof.Signature) (uint64, *proof.Signature) {
	last, _ := m.byPeer.Get(peer)
	if last.Store == heard.Store && last.Mark > heard.Mark {
		return last.Mark, new(last.signed)
	}
	if now := (peerMark{peer, heard, signed}); now != last {
		m.byPeer.Put(peer, now)
		m.unsaved.Store(true)
	}
	return heard.Mark, nil
}

// Save hands write the file that [LoadMarks] reads, if anything has changed since that last succeeded.
func (m *Marks) Save(write func(file []byte) error) error {
	if !m.unsaved.Swap(false) {
		return nil
	}
	all := markList(m.byPeer.Values(math.MaxInt))
	err := write(marksFormat.Encode(&all))
	if err != nil {
		m.unsaved.Store(true)
	}
	return err
}
