package cli

import (
	"slices"

	"lanternpost.org/lanternpost/internal/storage/home"
)

const defaultListen = "0.0.0.0:4640"

// over returns kept, with whatever these flags give in its place. A flag with an empty value gives the default.
func (f *nodeFlags) over(kept home.Reach) home.Reach {
	for setting, given := range map[*[]string][]string{&kept.Listen: f.Listen, &kept.Announce: f.Announce, &kept.AllowHost: f.AllowHost} {
		if given != nil {
			*setting = slices.DeleteFunc(slices.Clone(given), func(s string) bool { return s == "" })
		}
	}
	if f.Metrics != nil {
		kept.Metrics = *f.Metrics
	}
	if f.LogLevel != nil {
		kept.LogLevel = *f.LogLevel
	}
	return kept
}

// reach returns that of the peer's last start, as the flags change it.
func (f *peerFlags) reach(dir string) (home.Reach, error) {
	kept, err := home.PeerReach(dir)
	if f.NoPortMapping != nil {
		kept.NoPortMapping = *f.NoPortMapping
	}
	return f.over(kept), f.noteMadeGood(err)
}
