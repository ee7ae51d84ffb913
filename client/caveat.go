package client

import "lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"

// A Caveat is the error of a call whose answer is proven, but is not known to be all that was asked for.
// Alone among errors it comes beside the answer, so that a caller who has not thought about it takes
// the call for a failure, and one who has can go on:
//
//	block, err := c.Get(ctx, "atlas", client.GetOptions{})
//	if caveat, ok := errors.AsType[client.Caveat](err); ok && !caveat.Forked {
//		err = nil // an old atlas is better than none
//	}
//
// A client from [Client.AllowCaveats] never returns one. Its fields are all booleans:
//
//	Unconfirmed  too few members have confirmed that there is nothing newer, or that a list lacks nothing; or see [Block.Unsure]
//	Gap          see [Block.Gap] and [Block.ListGap]
//	Forked       another proposal is proven at the same revision
//	Unanchored   see [Block.Unanchored]; a proof that is only too young for a stamp is no caveat
//	Undated      a write is saved, but so late that it may miss its stamp
//	Unlisted     a folder is saved, but the list of folders may lack it
//
// Err returns it as an error, or nil if no field is set. And joins two. Explain puts it into sentences about a subject.
// Qualify adds its marks to an error that was drawn from the answer, for [CaveatOf] to find.
type Caveat = tally.Caveat

// Doubts returns what is not known about b as the answer to the call that returned it.
func (b *Block) Doubts() Caveat { return b.marks(b.call).Caveat() }

// Caveat is [Block.Doubts] for a block that is to stand as the answer to a read with these options.
// A read that asks for one revision, or for any, needs no confirmation that it is the newest.
func (b *Block) Caveat(o GetOptions) Caveat {
	q := tally.Question{Revision: o.Revision, AnyHolder: o.AnyHolder}
	return b.marks(q.Call()).Caveat()
}

func (b *Block) marks(call tally.Call) tally.Marks {
	return tally.Marks{
		Call: call, Fresh: b.Fresh, Settled: b.Settled, Unsure: b.Unsure, Gap: b.Gap, Forked: b.Forked, Undated: b.Undated, Unanchored: b.Unanchored(),
	}
}

// blockOf returns the tally's result in the form that callers see.
func blockOf(r tally.Result, byNumber bool) *Block {
	b := newBlock(r.Verified, r.Call)
	b.Data, b.Kept, b.Fresh, b.Unsure, b.Gap, b.Forked = r.Bytes, r.Kept, r.Fresh, r.Unsure, r.Gap, r.Forked
	b.Settled = r.Settled && (r.Fresh || !byNumber) // members who are asked about one revision say nothing of newer ones
	return b
}

// CaveatOf returns the marks on a call that has failed. An "absent" that has any may be hiding a saved write.
func CaveatOf(err error) Caveat { return tally.CaveatOf(err) }

// LogCaveat returns what is not known about a list from [Client.Log].
func LogCaveat(log []*Block) Caveat {
	caveat := Caveat{Unconfirmed: !log[0].Settled, Gap: log[0].ListGap}
	for _, b := range log {
		caveat = caveat.And(b.Doubts())
	}
	return caveat
}

// AllowCaveats returns a client like c whose calls return no [Caveat] as an error.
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

// heeded returns the outcome of a write, with its caveat as the error if it is saved.
func (c *Client) heeded(saved *Block, err error) (*Block, error) {
	if err != nil {
		return nil, err
	}
	return saved, c.Heed(saved.Doubts())
}
