package e2e

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

func TestAWatcherMissesNoWriteThoughItStallsAndMembersRestart(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	writer, want := n.NewClient(), make(map[string]proof.Revision)
	write := func(round int) {
		for i := range 20 {
			name := fmt.Sprint("maps/", 10*round+i)
			want[name] = n.Put(name, []byte{byte(round)}).Revision
		}
		n.Put(fmt.Sprint("other/", round), nil)
		gone := fmt.Sprint("maps/", 10*round)
		n.Eventually("a block is deleted", func() bool { _, err := writer.Delete(t.Context(), gone, client.PutOptions{}); return err == nil })
		delete(want, gone)
	}
	write(0)

	var mu sync.Mutex
	var stalled atomic.Bool
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	seen, watcher := make(map[string]proof.Revision), n.NewClient()
	watching.Go(func() {
		for change, err := range watcher.Watch(t.Context(), "maps/") {
			stalled.Store(true)
			mu.Lock()
			stalled.Store(false)
			switch _, isCaveat := errors.AsType[client.Caveat](err); {
			case isCaveat || t.Context().Err() != nil:
			case err != nil || !change.Revision.After(seen[change.Name]):
				t.Errorf("after %v it yields %+v, %v", seen[change.Name], change, err)
			case change.Deleted:
				delete(seen, change.Name)
			default:
				seen[change.Name] = change.Revision
			}
			mu.Unlock()
		}
	})
	catchUp := func() {
		n.Eventually("the watcher has every block", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return maps.Equal(seen, want)
		})
	}
	catchUp()
	write(1)
	catchUp()

	func() {
		mu.Lock()
		defer mu.Unlock()
		write(2)
		n.Eventually("the watcher has stalled", func() bool { return stalled.Load() })
		write(3) // which the members then forget that they had lately
		n.kill(n.Peers()...)
		for _, peer := range n.Peers() {
			n.Must(peer.Start())
		}
	}()
	catchUp()
}
