package release

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const BackOff = backOff
const MaxChances = maxChances
const SupersededFor = supersededFor

func (r *Releaser) LeastRest() time.Duration { return r.leastRest() }
func (r *Releaser) NextStray(routes []*wire.Route, after proof.Ref) (block proof.BlockID, found bool, err error) {
	return r.nextStray(routes, after)
}

var Receipt = receipt

func (r *Releaser) Undropped() int { return len(r.undropped.entries) }

func (r *Releaser) Adopt(link rpc.Link, from proof.Contact, refs []proof.Ref) {
	(&handoff{r: r, link: link}).adopt(from, refs)
}

func (r *Releaser) BytesOf(link rpc.Link, member proof.Contact, ref proof.Ref) ([]byte, error) {
	return (&handoff{r: r, link: link, members: []core.Surveyed{{Contact: member}}}).bytesOf(ref)
}
