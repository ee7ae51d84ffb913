// Package site groups callers by network address, since identities cost nothing.
package site

import (
	"net/netip"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// Of returns the addresses that whoever is at ip can be assumed to have: one of IPv4, or a /48 of IPv6.
// It reports false for a private address, which may be a proxy's or a whole lab's.
func Of(ip netip.Addr) (site netip.Prefix, public bool) {
	ip = ip.Unmap()
	site, err := ip.Prefix(min(ip.BitLen(), 48))
	return site, err == nil && ip.IsGlobalUnicast() && !ip.IsPrivate()
}

// Account returns the account of ip's site, whether or not that is public.
func Account(ip netip.Addr) (a flow.Account) {
	prefix, _ := Of(ip)
	address := prefix.Addr().As16()
	copy(a.ID[:], address[:])
	return a
}

// AccountOf returns the account of a sender who is known to be at ip. A stranger at a
// public address has that of its site, and anybody else has one of its own.
func AccountOf(sender proof.Key, known bool, ip netip.Addr) flow.Account {
	if _, public := Of(ip); public && !known {
		return Account(ip)
	}
	return flow.Account{ID: sender, Known: known}
}

// ClaimedBy returns the account for a packet whose address may be forged. It is apart from the
// site's own, so that a forger cannot spoil that.
func ClaimedBy(sender proof.Key, ip netip.Addr) flow.Account {
	a := AccountOf(sender, false, ip)
	a.ID[len(a.ID)-1] ^= 1
	return a
}
