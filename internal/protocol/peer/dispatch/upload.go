package dispatch

import (
	"errors"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Gather answers the one request that makes a peer call others, and so needs a link. It blocks.
func (p *Peer) Gather(link rpc.Link, from proof.Key, r *wire.Gather) wire.Message {
	return orFailure(p.Stage.Gather(link, from, r))
}

// draft stages a large write that the member would give a permit.
func (p *Peer) draft(from proof.Key, r *wire.Draft) wire.Message {
	reply := p.Member.Handle(from, &wire.MayWrite{Bid: r.Bid, Change: &r.Change})
	permit, ok := reply.(*wire.Permit)
	if !ok {
		return reply
	}
	staged, err := p.Stage.Open(from, r)
	if err == nil {
		staged.Standing = permit.Standing
	}
	return orFailure(staged, err)
}

// deliver stages a whole copy, which may have overtaken its draft.
func (p *Peer) deliver(from proof.Key, r *wire.Deliver) wire.Message {
	staged, err := p.Stage.Deliver(r)
	if errors.Is(err, wire.ErrMissing) {
		if reply := p.draft(from, &r.Draft); !rpc.Is[*wire.Staged](reply) {
			return reply
		}
		staged, err = p.Stage.Deliver(r)
	}
	return orFailure(staged, err)
}

// complete stores bytes that came after their proof. If that fails, repair will fetch them.
func (p *Peer) complete(proven *proof.Proof, bytes []byte) {
	if _, err := p.Repairer.Accept(proven, bytes); err == nil {
		_ = p.config.Store.Sync() // the copy may turn out to be the last
	}
}

func orFailure(reply wire.Message, err error) wire.Message {
	if err != nil {
		return wire.Fail(err)
	}
	return reply
}
