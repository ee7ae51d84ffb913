package datagram

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"net/netip"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// cookieLife is the longest for which a recorded ask can be replayed as verified.
const cookieLife = 10 * time.Second

// A cookie is the second at which it was made, and a MAC of that and its owner.
type cookie [cookieBytes]byte

// A cookieSigner makes and checks cookies, and remembers none. A restart voids them all.
type cookieSigner struct {
	secret [32]byte
	start  time.Time
}

func newCookieSigner() *cookieSigner {
	m := &cookieSigner{start: time.Now()}
	rand.Read(m.secret[:])
	return m
}

func (m *cookieSigner) second(now time.Time) uint32 { return uint32(now.Sub(m.start) / time.Second) }

func (m *cookieSigner) issue(owner proof.Key, at netip.AddrPort, now time.Time) cookie {
	return m.sign(owner, at, m.second(now))
}

func (m *cookieSigner) valid(c cookie, owner proof.Key, at netip.AddrPort, now time.Time) bool {
	made := be.Uint32(c[:])
	want := m.sign(owner, at, made)
	return m.second(now)-made < uint32(cookieLife/time.Second) && subtle.ConstantTimeCompare(c[:], want[:]) == 1
}

// sign can use a bare hash as its MAC, since the input's length is fixed.
func (m *cookieSigner) sign(owner proof.Key, at netip.AddrPort, second uint32) (c cookie) {
	ip := at.Addr().As16()
	b := append(append(append(make([]byte, 0, 96), m.secret[:]...), owner[:]...), ip[:]...)
	mac := sha256.Sum256(be.AppendUint32(be.AppendUint16(b, at.Port()), second))
	be.PutUint32(c[:], second)
	copy(c[4:], mac[:])
	return c
}
