// Package site shares out scarce things by network address, since identities cost nothing.
package site

import (
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"lanternpost.org/lanternpost/internal/base/recent"
)

// Of returns the addresses that whoever is at ip can be assumed to have.
// It reports false for a private address, which may be a proxy's or a whole lab's.
func Of(ip netip.Addr) (site netip.Prefix, public bool) {
	ip = ip.Unmap()
	site, err := ip.Prefix(min(ip.BitLen(), 48))
	return site, err == nil && ip.IsGlobalUnicast() && !ip.IsPrivate()
}

const (
	// A site is modest while it takes at most a hundredth of a ration's reserve.
	modestShares = 100
	suspectFor   = 30 * time.Second
	maxSites     = 4096
)

// A Ration bounds the rate of something that any stranger can cause. All draw on a common
// allowance, and when that is spent the modest have a reserve. Sites that have sent junk have
// neither, and the modest among them share a tenth as much. None is shut out, or an attacker could
// spoil an address for those who share it. A Ration is safe for concurrent use.
type Ration struct {
	common, reserve, scraps *rate.Limiter
	modestGap               time.Duration
	suspected               *recent.Map[netip.Prefix, time.Time]
	latest                  *recent.Map[netip.Prefix, time.Time] // modest draw
}

// NewRation returns a ration whose allowance and reserve each have the given rate and burst.
func NewRation(perSecond, atOnce int) *Ration {
	return &Ration{
		common:    rate.NewLimiter(rate.Limit(perSecond), atOnce),
		reserve:   rate.NewLimiter(rate.Limit(perSecond), atOnce),
		scraps:    rate.NewLimiter(rate.Limit(perSecond)/10, atOnce/10),
		modestGap: modestShares * time.Second / time.Duration(perSecond),
		suspected: recent.New[netip.Prefix, time.Time](maxSites),
		latest:    recent.New[netip.Prefix, time.Time](maxSites),
	}
}

// Suspect notes that junk has come from ip, which then gets only scraps for suspectFor.
func (r *Ration) Suspect(now time.Time, ip netip.Addr) {
	site, _ := Of(ip)
	r.suspected.Put(site, now)
}

// Allow reports whether whoever is at ip may have one now.
func (r *Ration) Allow(now time.Time, ip netip.Addr) bool {
	site, _ := Of(ip)
	reserve := r.reserve
	if suspected, _ := r.suspected.Get(site); now.Sub(suspected) < suspectFor {
		reserve = r.scraps
	} else if r.common.AllowN(now, 1) {
		return true
	}
	if latest, _ := r.latest.Get(site); now.Sub(latest) < r.modestGap || !reserve.AllowN(now, 1) {
		return false
	}
	r.latest.Put(site, now)
	return true
}
