package stewardship

import (
	"math"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxMarks leaves room for four times the peers that a steward can serve at once, since some are away.
const maxMarks = 4 << 16

// There is no version 2, since one flipped bit would turn that into the next version, which is refused.
var (
	marksFormat     = codec.Format{Name: "file of marks", Magic: "LPM", Version: 3}
	bareMarksFormat = codec.Format{Name: "file of marks", Magic: "LPM", Version: 1} // without signatures
)

// Marks are how far each peer's store had got, by which a peer can tell that it is a backup. The marks that
// matter are of peers that are down, and cannot say them again. So they are saved, and passed on by a [Recall].
type Marks struct {
	mu     sync.Mutex // held from looking at a mark until it is replaced
	byPeer *recent.Map[proof.Key, wire.PeerMark]

	next, saving batch // what the next save is for, and the one that is under way
	held         int   // how many wait in the two
	closed       bool
}

type markList []wire.PeerMark

func (l *markList) Code(c *codec.Coder) { codec.List(c, (*[]wire.PeerMark)(l), maxMarks) }

type bareMarkList []wire.PeerMark

func (l *bareMarkList) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]wire.PeerMark)(l), maxMarks, func(m *wire.PeerMark) {
		m.Peer.Code(c)
		m.StoreMark.Code(c)
	})
}

// CheckMarks returns an error if a newer program wrote the file.
func CheckMarks(file []byte) error {
	if marksFormat.RefuseNewer(file, new(bareMarkList)) == nil {
		return nil
	}
	return marksFormat.RefuseNewer(file, new(markList))
}

// LoadMarks does without a file that it cannot read: the other stewards have the marks too.
func LoadMarks(file []byte) *Marks {
	m := &Marks{byPeer: recent.New[proof.Key, wire.PeerMark](maxMarks), next: newBatch()}
	var saved markList
	if bare := new(bareMarkList); bareMarksFormat.Decode(file, bare) == nil {
		saved = markList(*bare)
	} else if marksFormat.Decode(file, &saved) != nil {
		return m
	}
	for _, mark := range saved {
		m.byPeer.Put(mark.Peer, mark)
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
	m.mu.Lock()
	defer m.mu.Unlock()
	last, _ := m.byPeer.Get(peer)
	if last.Store == heard.Store && last.Mark > heard.Mark {
		return last.Mark, new(last.Signed)
	}
	if now := (wire.PeerMark{Peer: peer, StoreMark: heard, Signed: signed}); now != last {
		m.put(now)
	}
	return heard.Mark, nil
}

// lacks reports whether a mark is higher than the one that is known of its store, or as high and adds a signature.
func (m *Marks) lacks(mark wire.PeerMark) bool {
	last, _ := m.byPeer.Get(mark.Peer)
	return last.Store != mark.Store || last.Mark < mark.Mark || last.Mark == mark.Mark && isBare(last) && !isBare(mark)
}

func isBare(mark wire.PeerMark) bool { return mark.Signed == proof.Signature{} }

// IsEmpty reports whether no mark is known.
func (m *Marks) IsEmpty() bool { return len(m.byPeer.Values(1)) == 0 }

// List answers another steward.
func (m *Marks) List(request *wire.ListMarks) *wire.Marks {
	rest := slices.DeleteFunc(m.byPeer.Values(math.MaxInt), func(mark wire.PeerMark) bool { return mark.Peer.Compare(request.After) <= 0 })
	slices.SortFunc(rest, func(x, y wire.PeerMark) int { return x.Peer.Compare(y.Peer) })
	page, _ := Page(rest, wire.MaxMarks)
	return &wire.Marks{Marks: page}
}
