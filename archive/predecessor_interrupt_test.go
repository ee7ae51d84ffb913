package archive

import (
	"context"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestAPutThatIsInterruptedWhileItReadsTheListOfFoldersIsRefused(t *testing.T) {
	a, m := newArchive()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	a.chunks = troubled{collection: m, get: func(string) error { return errors.Join(client.ErrAbsent, client.ErrGap) }}
	a.blocks = troubled{collection: m, get: func(string) error {
		interrupt()
		return client.ErrAbsent
	}}
	if _, err := a.checkNoFolder(ctx, "atlas"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the error is %v", err)
	}
}
