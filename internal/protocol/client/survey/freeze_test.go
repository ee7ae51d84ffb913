package survey_test

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// An icebox is one cohort that keeps freezes. Each letter of members is one of them:
//
//	h  is honest
//	-  is silent
//	r  cannot write to its disk
//	l  says that it has stored a freeze, and has not
//	f  shows a forged one that is higher than any
//	d  has another store than its charter names
type icebox struct {
	survey.Surveyor
	net     *prooftest.Network
	link    rpc.Link
	members string
	serials [7]uint64
	sent    []uint64 // every serial that any member has been sent
}

func newIcebox(members string) *icebox {
	b := &icebox{net: prooftest.New(5, 7), members: members}
	ch := b.net.Seat(proof.Prefix{}).Charter
	route := &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
	b.link = rpctest.NewLink(b.net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := ch.Seat(to.ID)
		if seat < 0 || b.members[seat] == '-' {
			return nil, rpctest.Never
		}
		switch r := request.(type) {
		case *wire.AskClosed:
			return wire.Fail(wire.ErrMissing), time.Millisecond
		case *wire.SetFreeze:
			if b.sent = append(b.sent, r.Serial); b.members[seat] == 'r' {
				return wire.Fail(errors.New("read-only")), time.Millisecond
			} else if b.members[seat] != 'l' {
				b.serials[seat] = max(b.serials[seat], r.Serial)
			}
			return new(wire.Done), time.Millisecond
		case *wire.Salvage:
			page := &wire.Salvaged{Store: ch.Members[seat].Store, Seats: []wire.SeatKept{{Term: ch.Term, Ready: true}}}
			if b.serials[seat] > 0 {
				page.Freeze = new(wire.NewFreeze(b.net.Genesis.Network, b.net.Owner, b.serials[seat]))
			}
			if b.members[seat] == 'f' {
				page.Freeze = &wire.Freeze{Collection: b.net.Owner.Key(), Serial: math.MaxUint64}
			} else if b.members[seat] == 'd' {
				page.Store[0]++
			}
			return page, time.Millisecond
		}
		return &wire.Located{Route: route}, time.Millisecond
	})
	b.Surveyor = survey.Surveyor{Verifier: b.net.Verifier(), Routes: quorum.NewClient(b.net.Verifier(), 8, nil)}
	_, _ = b.Routes.Learn(route)
	return b
}

func (b *icebox) freeze() error {
	listed, err := b.Salvage(b.link, b.net.Owner.Key())
	if err == nil {
		_, err = b.Freeze(b.link, b.net.Owner, listed)
	}
	return err
}

func TestAFreezeHoldsOnlyIfTMembersShowItWithTheirLists(t *testing.T) {
	for members, holds := range map[string]bool{
		"hhhhhhh": true, "hhhhh--": true, "hhhhhrl": true, "hhhhhff": true,
		"hhhh---": false, "hhhhrrr": false, "hhhhll-": false, "hhhhff-": false, "hhhhdd-": false,
	} {
		for _, earlier := range []uint64{0, 1, 2} { // an earlier freeze is no evidence for this one, since its thaw may be about
			b := newIcebox(members)
			for seat := range b.serials {
				b.serials[seat] = earlier
			}
			if err := b.freeze(); holds != (err == nil) || !holds && !errors.Is(err, quorum.ErrRefused) {
				t.Errorf("%s after the serial %d gives %v", members, earlier, err)
			} else if want := (earlier + 1) | 1; b.serials[0] != want {
				t.Errorf("%s goes from the serial %d to %d, want %d", members, earlier, b.serials[0], want)
			}
		}
	}
}

func TestASalvageCallsACollectionWritableUnlessItIsFrozen(t *testing.T) {
	for serials, writable := range map[[7]uint64]bool{{}: true, {1, 1, 1, 1}: true, {1, 1, 1, 1, 1}: false, {1, 1, 1, 1, 1, 2}: true, {1, 2, 3, 3, 3, 3}: false} {
		b := newIcebox("hhhhhhh")
		b.serials = serials
		if s, err := b.Salvage(b.link, b.net.Owner.Key()); err != nil || (s.Writable != nil) != writable {
			t.Errorf("%v gives %+v, %v", serials, s, err)
		}
	}
}

// Otherwise the next freeze could miss that one, and be signed below its thaw.
func TestAThawIsSignedOnlyOverAFreezeThatTMembersHave(t *testing.T) {
	b := newIcebox("hhhhrrr")
	b.serials[0] = 1
	if _, err := b.Thaw(b.link, b.net.Owner); err == nil || b.sent[len(b.sent)-1] != 1 {
		t.Errorf("the thaw gives %v, and has sent %v", err, b.sent)
	}
	b.members = "hhhhhh-"
	if unheard, err := b.Thaw(b.link, b.net.Owner); err != nil || len(unheard) != 1 || b.serials != [7]uint64{2, 2, 2, 2, 2, 2} {
		t.Errorf("the thaw gives %v, %v, and leaves %v", unheard, err, b.serials)
	}
	b.members = "hhhhhhh"
	if unheard, err := b.Thaw(b.link, b.net.Owner); err != nil || len(unheard) != 0 || b.serials[6] != 2 {
		t.Errorf("a second thaw gives %v, %v, and leaves %v", unheard, err, b.serials)
	}
}

func TestAThiefCannotKeepTheOwnerFromFreezing(t *testing.T) {
	for _, serial := range []uint64{math.MaxUint64 - 2, math.MaxUint64 - 1, math.MaxUint64} {
		b := newIcebox("hhhhhhh")
		b.serials[0] = serial
		if err := b.freeze(); err != nil {
			t.Errorf("after the serial %d a freeze gives %v", serial, err)
		} else if _, err := b.Thaw(b.link, b.net.Owner); err == nil || !strings.Contains(err.Error(), "recovery key") {
			t.Errorf("a thaw then gives %v", err)
		}
	}
}
