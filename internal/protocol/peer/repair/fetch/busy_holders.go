package fetch

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An excuse is what speaks against the loss of bytes that a download has not got. A full uplink refuses them, and so does a liar.
type excuse uint8

const (
	_ excuse = iota // nothing does
	// pleaded means that somebody who may have them was busy. All such may be lying.
	pleaded
	// vouched means that more than f members say that they have them, and were only busy or late. Within f, one of those is honest.
	// More than f former members do too. They are counted apart, or one liar who has left would tip the balance for f who sit.
	vouched
)

// busyWaits is how many times as long as usual a loss goes unreported while it is pleaded. With the public timers that is an hour.
const busyWaits = 4

// After longestVouching, bytes that are vouched for count only as pleaded. A saved revision is lost
// just when more than f members have failed it, so all who vouch may be lying, and it is out of reach if they are not.
const longestVouching = 24 * time.Hour

// excuse returns the excuse for the i'th revision of the page, once the download has run.
func (d *download) excuse(i int) (e excuse) {
	members, former := 0, 0
	for _, h := range d.holders {
		claims := h.custody != nil && h.custody[i] == wire.Has
		if claims && !h.faulty && h.former {
			former++
		} else if claims && !h.faulty {
			members++
		}
		if h.refused && !h.faulty && (claims || h.custody == nil) {
			e = pleaded
		}
	}
	if max(members, former) > d.r.Genesis.Faults() {
		return vouched
	}
	return e
}

// surveyTheBusy hears out the busy holders that the first survey did not ask or wait for, if some of the page has not come.
func (d *download) surveyTheBusy(page []store.Entry) {
	var unheard []proof.Contact
	for _, h := range d.holders {
		if h.refused && h.custody == nil {
			unheard = append(unheard, h.Contact)
		}
	}
	if len(unheard) == 0 || !slices.ContainsFunc(page, func(e store.Entry) bool { return d.r.Wants(e.Ref) }) {
		return
	}
	for a := range core.Poll(d.link, unheard, surveyOfBytes(page), len(unheard), core.CallTimeout) {
		if s, err := rpc.As[*wire.Surveyed](a); err == nil && len(s.Custody) == len(page) {
			d.holder(a.From.ID).custody = s.Custody
		}
	}
}
