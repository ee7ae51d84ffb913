package repairtest

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// AddHosts adds peers with no seat, who are in this order the next hosts of spare copies for the newest term.
func (w *World) AddHosts(n int) (hosts []*Peer) {
	if w.hosts == nil {
		w.hosts = make(map[proof.Term][]proof.Contact)
	}
	term := w.Route.Charter.Term
	for range n {
		p := w.join(proof.Key{byte(len(w.Peers)), 1})
		hosts, w.hosts[term] = append(hosts, p), append(w.hosts[term], p.Contact())
	}
	return hosts
}

// A directory lists the newest cohort for every block.
type directory struct{ w *World }

func (d directory) Prefix(proof.BlockID) proof.Prefix { return proof.Prefix{} }

func (d directory) Cohort(proof.BlockID) ([]proof.Contact, proof.Term) {
	return d.w.Route.Contacts(), d.w.Route.Charter.Term
}

func (d directory) Hosts(_ proof.Prefix, term proof.Term) []proof.Contact {
	return slices.Clone(d.w.hosts[term])
}
