package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// A troubled collection lets a test answer some calls in the network's place.
type troubled struct {
	collection
	get func(name string) error
	put func(name string, save func() error) error
}

func (c troubled) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if c.get != nil {
		if err := c.get(name); err != nil {
			return nil, err
		}
	}
	return c.collection.Get(ctx, name, o)
}

func (c troubled) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (b *client.Block, err error) {
	save := func() (err error) { b, err = c.collection.Put(ctx, name, data, o); return err }
	if c.put == nil {
		return b, save()
	}
	if err := c.put(name, save); err != nil {
		return nil, err
	}
	return b, nil
}

// ErrRefused, which is exit code 4, says that a write certainly did not take effect.
func TestAnAddThatMayHaveTakenEffectIsNotCalledRefused(t *testing.T) {
	a, m := newArchive()
	var attempts int
	a.blocks = troubled{collection: m, put: func(name string, save func() error) error {
		if name != "tree" {
			return save()
		} else if attempts++; attempts == 1 { // it is saved, and the line goes down before the acknowledgements come
			return errors.Join(save(), client.ErrUnknown)
		}
		return client.ErrRefused
	}}
	_, err := a.Add(t.Context(), tree(t), "tree", AddOptions{})
	if _, absent := a.Open(t.Context(), "tree", client.GetOptions{}); absent == nil && err != nil && !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the folder is saved, but the error is %q", err)
	}
}

func TestAnAddThatIsSavedButNotListedIsNotCalledRefused(t *testing.T) {
	a, m := newArchive()
	a.blocks = troubled{collection: m, put: func(name string, save func() error) error {
		if name == catalogueName {
			return client.ErrRefused
		}
		return save()
	}}
	_, err := a.Add(t.Context(), tree(t), "tree", AddOptions{})
	if _, absent := a.Open(t.Context(), "tree", client.GetOptions{}); absent == nil && errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the folder is saved, but the error is ErrRefused: %v", err)
	}
}

// The list of folders is lost and written off, and the folders are not. Adding another must not make the loss disappear.
func TestAddingAFolderDoesNotEraseTheGapInTheListOfFolders(t *testing.T) {
	if knownbug.Open(t, "archive-8") {
		return
	}
	a, m := newArchive()
	add(t, a, tree(t), "letters")
	delete(m.revisions, catalogueName)
	a.blocks = troubled{collection: m, get: func(name string) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		if name == catalogueName && len(m.revisions[name]) == 0 { // "until the block is written again"
			return errors.Join(client.ErrAbsent, client.ErrGap)
		}
		return nil
	}}
	if _, gap, err := a.Folders(t.Context()); err != nil || !gap {
		t.Fatalf("gap %v, %v", gap, err)
	}
	added, err := a.Add(t.Context(), t.TempDir(), "maps", AddOptions{})
	if err != nil || added.Block.Gap {
		return // it has been reported
	}
	if folders, gap, err := a.Folders(t.Context()); err == nil && len(folders) < 2 && !gap {
		t.Errorf("only %q is listed, and neither the add nor the list reports a gap", folders[0].Name)
	}
}

// A database or a disk image is rewritten in place while it is being added.
func TestAFileThatChangesWhileItIsReadIsNotSavedAsAMixture(t *testing.T) {
	if knownbug.OpenTimed(t, "archive-29") {
		return
	}
	a, m := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	before, after := noise(2*windowBytes), make([]byte, 2*windowBytes)
	write(t, dir+"/image", before)
	var once sync.Once
	a.chunks = troubled{collection: m, put: func(_ string, save func() error) error {
		once.Do(func() { // the reader is at most a window ahead of its uploads
			f, _ := os.OpenFile(dir+"/image", os.O_WRONLY, 0)
			f.Write(after)
			f.Close()
		})
		return save()
	}}
	warned := false
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Skipped: func(string) { warned = true }})
	if err != nil || warned {
		return
	}
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if got, _ := os.ReadFile(out + "/image"); !bytes.Equal(got, before) && !bytes.Equal(got, after) {
		t.Errorf("add succeeded without a warning, and saved a file that is neither the old one nor the new")
	}
}

// Entries are looked at, and then opened. Whoever can write in the folder can swap a file for a pipe in between.
func TestAFileSwappedForAPipeDoesNotHangAnAdd(t *testing.T) {
	if knownbug.OpenTimed(t, "archive-29") {
		return
	}
	a, _ := newArchive()
	dir, spare := t.TempDir(), t.TempDir()
	file, pipe, name := filepath.Join(spare, "file"), filepath.Join(spare, "pipe"), filepath.Join(dir, "a")
	write(t, file, nil)
	check(t, syscall.Mkfifo(pipe, 0o600))
	check(t, os.Link(file, name))
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	swapped := make(chan struct{})
	defer func() { stop(); <-swapped }()
	go func() {
		defer close(swapped)
		for i := 0; ctx.Err() == nil; i++ {
			os.Link([]string{pipe, file}[i%2], spare+"/next")
			os.Rename(spare+"/next", name)
		}
	}()
	for ctx.Err() == nil {
		done := make(chan struct{})
		limited, cancel := context.WithTimeout(ctx, time.Second)
		go func() { a.Add(limited, dir, "tree", AddOptions{DryRun: true}); close(done) }()
		select {
		case <-done:
			cancel()
		case <-time.After(5 * time.Second):
			cancel()
			f, _ := os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			f.Close()
			t.Fatal("add is still waiting, four seconds after its context ended")
		}
	}
}

func TestNoHomesSecretIsAddedUnderAnyName(t *testing.T) {
	other := t.TempDir()
	_, err := home.Identity(other)
	check(t, err)
	key, err := os.ReadFile(home.IdentityPath(other))
	check(t, err)
	for name, secret := range map[string][]byte{"peer/identity.key": key, "backup/old key.txt": key, "peer/gateway.token": []byte(rand.Text())} {
		a, m := newArchive()
		dir := t.TempDir()
		write(t, dir+"/"+name, secret)
		for _, path := range []string{dir, dir + "/" + name} {
			if _, err := a.Add(t.Context(), path, "tree", AddOptions{}); !errors.Is(err, client.ErrBadInput) {
				t.Errorf("%s: got %v, want ErrBadInput", name, err)
			}
		}
		m.mu.Lock()
		for block := range m.revisions {
			if block != catalogueName {
				t.Errorf("%s: %s was written", name, block)
			}
		}
		m.mu.Unlock()
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{Exclude: []string{name}})
		check(t, err)
	}
}

func TestAnInterruptedAddIsUnknownOnlyOnceItsManifestIsSent(t *testing.T) {
	for _, manifest := range []bool{false, true} {
		a, m := newArchive()
		ctx, interrupt := context.WithCancel(t.Context())
		cut := troubled{collection: m, put: func(name string, save func() error) error {
			if name == catalogueName || (name == "tree") != manifest {
				return save()
			}
			interrupt()
			return errors.Join(save(), client.ErrUnknown)
		}}
		a.blocks, a.chunks = cut, cut
		if _, err := a.Add(ctx, tree(t), "tree", AddOptions{}); err == nil || errors.Is(err, client.ErrUnknown) != manifest {
			t.Errorf("the manifest was sent: %v; the error is %v", manifest, err)
		}
		interrupt()
	}
}
