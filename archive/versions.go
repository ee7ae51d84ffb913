package archive

import (
	"cmp"
	"context"
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
)

// versionPatience is how long Versions waits when nothing comes. A history must not be held up by a revision whose bytes are lost.
const versionPatience = 3 * time.Second

// Versions returns the manifests and objects among some revisions of a name, without their indexes. The error is that of a revision that could not be read.
func (a *Archive) Versions(ctx context.Context, name string, history []*client.Block) (manifests map[*client.Block]*Manifest, unread error) {
	manifests = make(map[*client.Block]*Manifest)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(versionPatience, cancel)
	defer patience.Stop()
	moved := func(int) { patience.Reset(versionPatience) }
	var mu sync.Mutex
	var err error
	reads := newTransfers(ctx)
	for _, b := range history {
		if !mayBeManifest(b) || err != nil {
			continue
		}
		err = reads.start(0, func(ctx context.Context) error {
			whole, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: b.Revision, AnyHolder: true, Progress: moved})
			mu.Lock()
			defer mu.Unlock()
			if unread = cmp.Or(unread, err); err != nil {
				return nil
			}
			if m, err := parseRoot(whole.Data); err == nil && contentOf(whole) == contentOf(b) { // or it is the other side of a fork
				manifests[b] = &Manifest{Counts: m.Counts, Date: m.Date, Title: m.Title, Note: m.Note, isObject: m.isObject, isMarker: m.isMarker}
			}
			moved(0)
			return nil
		})
	}
	err = reads.finish(err)
	return manifests, cmp.Or(unread, err)
}
