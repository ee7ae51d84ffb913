// Package discreet keeps volunteers' addresses out of what is served over HTTP.
// A server cannot tell who its visitors are, since a proxy may stand before it, so it takes them all for strangers.
package discreet

import (
	"regexp"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

var (
	// These are a libp2p address, one of IPv4 or IPv6, and a host name as the resolver's errors have it.
	address  = regexp.MustCompile(`/(ip[46]|dns[46]?|dnsaddr)/[^\s\])"]+|\b\d{1,3}(\.\d{1,3}){3}(:\d+)?|\[[0-9a-fA-F.]*:[0-9a-fA-F.]*:[0-9a-zA-Z:.%]*\](:\d+)?|\blookup \S+\.\S+`)
	loopback = regexp.MustCompile(`^/(ip4/127(\.\d+){3}|ip6/::1|dns[46]?/localhost)/`)
)

// Text returns the words of an error or a finding, which may say where a peer was sought, without that.
func Text(words string) string { return address.ReplaceAllString(words, "(an address)") }

// Genesis returns a copy without the seeds, which are volunteers. Only those of a network on one machine stay, since their addresses tell nothing.
func Genesis(g *proof.Genesis) *proof.Genesis {
	shown := *g
	shown.Seeds = slices.DeleteFunc(slices.Clone(g.Seeds), func(c proof.Contact) bool {
		return slices.ContainsFunc(c.Addrs, func(addr string) bool { return !loopback.MatchString(addr) })
	})
	return &shown
}
