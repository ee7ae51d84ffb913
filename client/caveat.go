package client

import (
	"errors"
	"fmt"
	"strings"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
)

// A Caveat is the error of a read whose answer is proven, but is not known to be all that was asked for.
// Alone among errors it comes beside the answer, so that a caller who has not thought about it takes
// the read for a failure, and one who has can go on:
//
//	block, err := c.Get(ctx, "atlas", client.GetOptions{})
//	if caveat, ok := errors.AsType[client.Caveat](err); ok && !caveat.Forked {
//		err = nil // an old atlas is better than none
//	}
//
// A client from [Client.AllowCaveats] never returns one.
type Caveat struct {
	Unconfirmed bool // too few members have confirmed that there is nothing newer, or that a list lacks nothing; or see [Block.Unsure]
	Gap         bool // see [Block.Gap] and [Block.ListGap]
	Forked      bool // another proposal is proven at the same revision
	Unanchored  bool // see [Block.Unanchored]; a proof that is only too young for a stamp is no caveat
}

func (c Caveat) Error() string {
	var doubts []string
	for _, doubt := range []struct {
		holds bool
		text  string
	}{{c.Unconfirmed, "is unconfirmed"}, {c.Gap, "has a gap"}, {c.Forked, "is forked"}, {c.Unanchored, "is unanchored"}} {
		if doubt.holds {
			doubts = append(doubts, doubt.text)
		}
	}
	return fmt.Sprintf("the answer is proven, but it %s", strings.Join(doubts, " and "))
}

// And returns the caveat of an answer that is made of two.
func (c Caveat) And(other Caveat) Caveat {
	return Caveat{c.Unconfirmed || other.Unconfirmed, c.Gap || other.Gap, c.Forked || other.Forked, c.Unanchored || other.Unanchored}
}

// Err returns c as an error, or nil if there is nothing to beware of.
func (c Caveat) Err() error {
	if c == (Caveat{}) {
		return nil
	}
	return c
}

// Caveat returns what is not known about b as the answer to a read with these options.
// A read that asks for one revision, or for any, needs no confirmation that it is the newest.
func (b *Block) Caveat(o GetOptions) Caveat {
	mayBeOld := o.Revision.IsZero() && !b.Fresh && !(b.Gap && b.Settled)
	return Caveat{Unconfirmed: (mayBeOld || b.Unsure) && !o.AnyHolder, Gap: b.Gap, Forked: b.Forked, Unanchored: b.Unanchored()}
}

// Qualify adds to err, if it is set, the marks of what it was drawn from, so that [CaveatOf] finds them.
func (c Caveat) Qualify(err error) error {
	if err != nil && c.Gap && !errors.Is(err, ErrGap) {
		err = fmt.Errorf("%w; %w", err, ErrGap)
	}
	return quorum.WithMarks(err, c.Forked, c.Unanchored)
}

// CaveatOf returns the marks on a call that has failed. An "absent" that has any may be hiding a saved write.
func CaveatOf(err error) Caveat {
	return Caveat{Gap: errors.Is(err, ErrGap), Forked: errors.Is(err, ErrForked), Unanchored: errors.Is(err, ErrUnanchored)}
}

// LogCaveat returns what is not known about a list from [Client.Log].
func LogCaveat(log []*Block) Caveat {
	caveat := Caveat{Unconfirmed: !log[0].Settled, Gap: log[0].ListGap}
	for _, b := range log {
		caveat = caveat.And(b.Caveat(GetOptions{Revision: b.Revision}))
	}
	return caveat
}

// AllowCaveats returns a client like c whose reads return no [Caveat] as an error.
// It is for callers that look at each answer's own fields, or pass them on.
func (c *Client) AllowCaveats() *Client {
	other := *c
	other.allowsCaveats = true
	return &other
}

// Heed returns the error, if any, that c gives beside an answer with that caveat.
func (c *Client) Heed(caveat Caveat) error {
	if c.allowsCaveats {
		return nil
	}
	return caveat.Err()
}
