package survey

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A large network has too many charters to look up one after another, and nobody shows that of a cohort whose
// members are all dead. But every peer has the directory, in which the stewards have signed who sits where.

// directory returns the newest directory that some peers have, or nil if all that answer could be lying.
func (s Surveyor) directory(link rpc.Link, sources []proof.Contact) *directory.Replica {
	faults := s.Verifier.Genesis().Faults()
	if len(sources) <= faults {
		return nil
	}
	// All are first asked something short at once, so that the silent cost one timeout between them.
	var awake []proof.Contact
	p := poller{link: link, alive: func() { s.progress(0, 0) }}
	for _, source := range sources {
		p.ask(source, &wire.Locate{Successions: len(s.Verifier.Successions())}, shortLimit, func(a rpc.Answer) {
			if a.Err == nil {
				awake = append(awake, source)
			}
		})
	}
	p.run(func() bool { return p.idle() || len(awake) > 2*faults })

	replica, heard := directory.NewReplica(s.Verifier), 0
	for _, source := range awake {
		err := replica.Pull(&soleLink{Link: s.within(link, pageLimit)}, source, askTimeout, pageLimit)
		if heard += count(err == nil && replica.Table().Edition().Term > 0); heard > faults {
			return replica
		}
	}
	return nil
}

// A soleLink is for one question at a time, on a link that earlier ones may still be answered on.
type soleLink struct {
	rpc.Link
	request wire.Message
}

func (l *soleLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	l.request = request
	l.Link.Ask(to, request, timeout)
}

func (l *soleLink) Next(until time.Time) (rpc.Answer, bool) {
	for {
		if a, ok := l.Link.Next(until); !ok || a.Request == l.request {
			return a, ok
		}
	}
}

// listedIn returns the cohorts of a directory. Where one of routes, which are in order of prefix, is newer, it goes by that.
// It names a peer once for each of its seats.
func listedIn(replica *directory.Replica, routes []*quorum.Route) roll {
	r, table := roll{seats: make(seating)}, replica.Table()
	for at, more := (proof.BlockID{}), true; more; {
		for len(routes) > 0 && routes[0].Charter.Prefix.First().Compare(at) < 0 {
			routes = routes[1:]
		}
		prefix := table.Prefix(at)
		cohort, term := replica.Cohort(at)
		if len(routes) > 0 && routes[0].Charter.Prefix.First() == at && routes[0].Charter.Term > term {
			prefix, cohort = routes[0].Charter.Prefix, routes[0].Contacts()
		}
		if prefix.First() == at { // or else it is the rest of a cohort that has split since
			for _, member := range cohort {
				r.peers, r.seats[prefix] = append(r.peers, member), append(r.seats[prefix], member.ID)
			}
		}
		at, more = prefix.Next()
	}
	return r
}
