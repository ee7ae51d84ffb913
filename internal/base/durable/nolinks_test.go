package durable

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"testing"
)

func TestOneOfThoseWhoCreateAFileWinsOnADiskWithoutHardLinks(t *testing.T) {
	link = func(string, string) error { return syscall.EPERM }
	defer func() { link = os.Link }()
	path, outcomes := t.TempDir()+"/key", make([]error, 8)
	var racing sync.WaitGroup
	for i := range outcomes {
		racing.Go(func() { outcomes[i] = CreateFile(path, []byte{byte(i)}, 0o600) })
	}
	racing.Wait()
	winner, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i, err := range outcomes {
		if won := i == int(winner[0]); won && err != nil || !won && !errors.Is(err, fs.ErrExist) {
			t.Errorf("%d has won, and %d got %v", winner[0], i, err)
		}
	}
}
