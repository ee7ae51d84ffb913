package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

func TestNamesAndOrdersThatTheIndexHasLeftBehindAreNoticed(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	order := w.commit("first", 2, 10, func(p *proof.Proposal) { p.HideBelow = p.Revision })
	check(r.write(w.commit("first", 1, 10)))
	check(r.WithoutDerivedKeys(func() {
		check(r.write(w.commit("meanwhile", 1, 10)))
		check(r.write(order))
	}))
	f := r.fork(func(*storetest.Disk) {})
	equal(t, "the names", spell(f.Names(w.Owner.Key(), proof.Prefix{}, "", "", 0)), "first@2 meanwhile@1")
	equal(t, "the orders", fmt.Sprint(must(f.Hiding(order.Ref().Block, order.Ref().Revision))), fmt.Sprint([]proof.Ref{order.Ref()}))
	equal(t, "the id", f.ID(), r.ID())
}

func TestAReleasedStoreListsEveryNameAndKeepsOutItsRelease(t *testing.T) {
	r := &rig{t: t, dir: releasedStore(t), options: small}
	check(os.WriteFile(filepath.Join(r.dir, "v3-format"), nil, 0o600))
	r.open()
	defer func() { r.Close() }()
	var collection proof.Key
	names := make(map[string]bool)
	for _, e := range must(r.Scan(proof.Prefix{}, proof.Ref{}, 0)) {
		p := must(r.Proposal(e.Ref))
		collection, names[p.Name] = p.Collection, true
	}
	for _, restart := range []func(){func() {}, r.reopen, r.rebuild} {
		restart()
		equal(t, "the number of names", len(must(r.names(collection, proof.Prefix{}, "", "", 0))), len(names))
	}
	equal(t, "the marks", fmt.Sprint(must(filepath.Glob(filepath.Join(r.dir, "v*-format")))), fmt.Sprint([]string{filepath.Join(r.dir, "v4-format")}))
}

func TestListingsDoNotFillTheMemoryWhileTheIndexCannotBeSaved(t *testing.T) {
	r, template := inMemory(t, store.Options{}), newWorldOf(5, 7).commit("template", 1, 1)
	addBlocks(r, template, proof.Key{1}, "", 100)
	r.ForgetNames()
	r.reopen()
	r.disk.SetCapacity(1)
	r.FillIndex(64 << 20)
	r.persevere()
	wantError(t, errorOf(r.names(proof.Key{1}, proof.Prefix{}, "", "", 0)), store.ErrFull)
	r.disk.SetCapacity(1 << 30)
	r.persevere()
	equal(t, "the number of names", len(must(r.names(proof.Key{1}, proof.Prefix{}, "", "", 0))), 100)
}
