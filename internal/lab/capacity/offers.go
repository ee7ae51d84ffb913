package capacity

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"lanternpost.org/lanternpost/internal/base/pasted"
)

// An Offer is a size of disk, and the percentage of volunteers who have it.
type Offer struct {
	Bytes   int64
	Percent float64
}

// Offers are written as 50GB:60,2TB:40.
type Offers []Offer

func (o *Offers) UnmarshalText(text []byte) error {
	*o = nil
	for item := range strings.SplitSeq(string(text), ",") {
		size, share, _ := strings.Cut(item, ":")
		percent, err := strconv.ParseFloat(strings.Trim(share, " %"), 64)
		if err != nil || !(percent >= 0) {
			return fmt.Errorf("bad offer %q: want a size and a percentage, such as 50GB:60", item)
		}
		bytes, err := pasted.Size(size)
		if err != nil {
			return err
		} else if bytes == 0 {
			return fmt.Errorf("bad offer %q: a disk must be above zero", item)
		}
		*o = append(*o, Offer{bytes, percent})
	}
	if math.Abs(o.total()-100) > 1 { // which lets three times 33 pass
		return fmt.Errorf("the percentages of the offers come to %g, and not to 100", o.total())
	}
	return nil
}

func (o Offers) total() (percent float64) {
	for _, offer := range o {
		percent += offer.Percent
	}
	return percent
}

// deal returns the disks of so many volunteers, as near to the percentages as can be and in a random order.
func (o Offers) deal(peers int, dice *rand.Rand) (disks []int64) {
	for i, offer := range o {
		for upTo := int(math.Round(o[:i+1].total() / o.total() * float64(peers))); len(disks) < upTo; {
			disks = append(disks, offer.Bytes)
		}
	}
	dice.Shuffle(len(disks), func(i, j int) { disks[i], disks[j] = disks[j], disks[i] })
	return disks
}
