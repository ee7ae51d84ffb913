package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A WAN puts each node in a network namespace, and a delay line between them.
type WAN struct {
	RoundTrip time.Duration     `toml:"round_trip"` // between any two machines
	Regions   [][]time.Duration // in place of RoundTrip: the round trip from each region to each
	// Jitter, Loss and DownMbit make the lines worse, as a home's are. They gain nothing but a harder test, and were not measured
	// one by one. No reason for their defaults is recorded. Set them to judge reads on such lines. See journal/yardstick.md, whose
	// home has jitter and loss.
	Jitter   time.Duration // the most that is added to a round trip, at random
	Loss     float64       // the share of packets lost, each way
	Mbit     Speeds        // of the peers' links, each way
	DownMbit float64       `toml:"down_mbit"` // each reader's downlink; zero for a fast one
}

// RoundTrips returns the round trip from each region to each. There may be only one.
func (w *WAN) RoundTrips() [][]time.Duration {
	if len(w.Regions) == 0 {
		return [][]time.Duration{{w.RoundTrip}}
	}
	return w.Regions
}

func (w *WAN) check() error {
	if w == nil {
		return nil
	}
	if len(w.Regions) > 0 && w.RoundTrip != 0 {
		return errors.New("a wan has a round_trip or regions, not both")
	}
	for _, row := range w.RoundTrips() {
		if len(row) != len(w.RoundTrips()) || slices.Min(row) <= 0 {
			return errors.New("a wan needs a round_trip, or regions with a round trip from each to each")
		}
	}
	if len(w.Mbit) == 0 || !(slices.Min(w.Mbit) > 0) {
		return errors.New("a wan needs mbit")
	}
	if w.Jitter < 0 || !(w.DownMbit >= 0 && w.Loss >= 0 && w.Loss < 1) {
		return errors.New("a wan's jitter and down_mbit cannot be negative, and its loss must be from 0 to below 1")
	}
	return nil
}

// Speeds are in Mbit/s, and are dealt to the peers in turn. A file gives one number or a list.
type Speeds []float64

func (s *Speeds) UnmarshalTOML(value any) error {
	switch v := value.(type) {
	case int64:
		*s = append(*s, float64(v))
	case float64:
		*s = append(*s, v)
	case []any:
		for _, speed := range v {
			if err := s.UnmarshalTOML(speed); err != nil {
				return err
			}
		}
	default:
		return fmt.Errorf("%v is not a speed in Mbit/s", value)
	}
	return nil
}
