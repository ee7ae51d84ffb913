package scrub

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
)

func TestAStoreOfAnySizeIsScrubbedWithinAQuarter(t *testing.T) {
	for _, u := range []store.Usage{{Revisions: 52_500, Bytes: 26e9}, {Revisions: 2e6, Bytes: 1e12}, {Revisions: 40e6, Bytes: 20e12}, {Revisions: 40e6, Bytes: 100e9}} {
		size := u.Bytes / u.Revisions
		pages := u.Revisions / min((scrubBytes+size-1)/size, ScrubRevisions)
		if pace := scrubPace(u, time.Minute); pace > time.Minute || pace*time.Duration(pages) > 90*24*time.Hour {
			t.Errorf("%+v: a page in %v", u, pace)
		}
	}
}
