package disk

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/index"
)

func TestAMergeThatIsDueWhenTheIndexOpensDoesNotStopAllMerging(t *testing.T) {
	folder := New(t.TempDir())
	write := func(saved index.Table, batches int) {
		for i := range batches {
			value := []byte(fmt.Sprint(i))
			check(t, saved.Write([]index.Change{{Key: []byte("a"), Value: value}, {Key: []byte("z"), Value: value}}))
		}
	}
	saved, err := folder.NewTable()
	check(t, err)
	write(saved, 1)
	saved.(*table).scheduler.running.Store(true) // so that the store stops with a merge due
	write(saved, 20)
	check(t, saved.Close())

	saved, err = folder.OpenTable()
	check(t, err)
	defer saved.Close()
	write(saved, 20)
	reads := func() int { return saved.(*table).db.Load().Metrics().ReadAmp() }
	for deadline := time.Now().Add(10 * time.Second); reads() > 10; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a lookup still has to read %d files", reads())
		}
	}
}
