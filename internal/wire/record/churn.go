package record

import (
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// Churn is what the ledger has measured of late about seats that lose their holders. It is zero below level 7.
// Its times are milliseconds, summed over seats.
type Churn struct {
	Watched   int64 // for so long; this one is no sum
	Seated    int64
	Vacancies int64 // seats whose bytes had to be copied anew, because a member was gone or had lost its store
	Vacant    int64 // from a member's silence until that copying began
	Copying   int64 // by the members' own word
}

func (ch *Churn) Code(c *codec.Coder) {
	for _, figure := range []*int64{&ch.Watched, &ch.Seated, &ch.Vacancies, &ch.Vacant, &ch.Copying} {
		codec.Uint(c, figure)
	}
}

// HiddenLiars is the share of members that [Churn.LossAYear] takes to keep nothing, and never to be caught. Nobody can measure that.
const HiddenLiars = 0.01

// Conclusive reports whether the figures are those of a way of life, and not of a few accidents or a drill.
// It takes a whole day, since volunteers come and go by the clock, and the seats of about forty peers.
func (ch *Churn) Conclusive() bool {
	return ch.Watched >= (24*time.Hour).Milliseconds() && ch.Vacancies >= 500
}

// Rate returns the share of seats that fall vacant in an hour.
func (ch *Churn) Rate() float64 {
	return float64(ch.Vacancies) * float64(time.Hour.Milliseconds()) / float64(max(ch.Seated, 1))
}

// LossAYear returns the share of all revisions that cohorts of n can expect to lose in a year: an honest holder goes while each other
// seat lacks the revision, or has a liar. Seats are taken to be independent, and one that is being copied to have half of its bytes.
func (ch *Churn) LossAYear(n int) float64 {
	lacking := min(HiddenLiars+(float64(ch.Vacant)+float64(ch.Copying)/2)/float64(max(ch.Seated, 1)), 1)
	return -math.Expm1(-365 * 24 * float64(n) * ch.Rate() * math.Pow(lacking, float64(n-1)))
}
