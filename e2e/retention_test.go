package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A curator is the owner of a collection that has a retention and a recovery key.
type curator struct {
	*testing.T
	*client.Client
	net           *labtest.Network
	folders       *archive.Archive
	key, recovery proof.Secret
}

func TestOrdersWaitAndSpaceComesBack(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	plan := localnet.DefaultPlan(7, 1)
	plan.Timing.Stamp = proof.Duration(time.Second)
	n := labtest.Start(t, plan)
	for name, story := range map[string]struct {
		retention time.Duration
		tell      func(curator)
	}{
		"a stolen key":                    {time.Hour, curator.losesItsKey},
		"a void order":                    {time.Second, curator.revokesAWriter},
		"an imported order":               {time.Second, curator.importsOrders},
		"a limited grant":                 {time.Hour, curator.grantsAPrefix},
		"a pruned folder":                 {time.Second, curator.prunesAFolder},
		"a copied manifest":               {time.Second, curator.copiesAManifest},
		"a copy whose chunks are hidden":  {time.Second, curator.copiesAManifestAsOfOld},
		"a copy of a manifest is deleted": {time.Hour, curator.deletesACopy},
		"chunks of no name":               {time.Second, curator.inheritsAFolder},
		"an add beside gc":                {time.Second, curator.addsSlowly},
		"a late recovery key":             {time.Hour, curator.addsARecoveryKey},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := curator{T: t, net: n, key: proof.NewSecret(), recovery: proof.NewSecret()}
			k.Client = k.register(k.key, client.RegisterOptions{RecoveryKey: k.recovery.Key(), Retention: &story.retention})
			k.folders = archive.New(k.Client, 0)
			story.tell(k)
		})
	}
}

func (k curator) register(key proof.Secret, o client.RegisterOptions) *client.Client {
	c := k.net.NewClient().Network().Client(key, nil).AllowCaveats()
	offer := record.Offer{For: record.ForCollections, QuotaBytes: 1 << 30, Uses: 1}
	k.does(c.Register(k.Context(), record.Invite(k.net.Genesis.Network, k.net.Owner, proof.NewSecret(), offer).String(), o))
	return c
}

func (k curator) does(_ any, err error) {
	k.Helper()
	if err != nil {
		k.Fatal(err)
	}
}

func (k curator) fails(want error) func(any, error) {
	return func(_ any, err error) {
		k.Helper()
		if !errors.Is(err, want) {
			k.Errorf("got %v, want %v", err, want)
		}
	}
}

// tree makes a folder of large files with random bytes.
func (k curator) tree(names ...string) string {
	dir := k.TempDir()
	for _, name := range names {
		data := make([]byte, 200<<10)
		rand.Read(data)
		k.does(nil, os.WriteFile(filepath.Join(dir, name), data, 0o644))
	}
	return dir
}

func (k curator) add(dir, name string) proof.Revision {
	k.Helper()
	f, err := k.folders.Add(k.Context(), dir, name, archive.AddOptions{})
	k.does(nil, err)
	return f.Block.Revision
}

// has restores a folder and compares it. A zero revision is the newest.
func (k curator) has(name string, revision proof.Revision, dir string) {
	k.Helper()
	f, err := k.folders.Open(k.Context(), name, client.GetOptions{Revision: revision})
	k.does(nil, err)
	out := k.TempDir()
	k.does(nil, f.Restore(k.Context(), out, archive.RestoreOptions{}))
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		want, _ := os.ReadFile(filepath.Join(dir, file.Name()))
		if got, _ := os.ReadFile(filepath.Join(out, file.Name())); !bytes.Equal(got, want) {
			k.Errorf("%s/%s has other bytes", name, file.Name())
		}
	}
}

// sweep runs gc until nothing waits, and returns what that has freed.
func (k curator) sweep() (freed int64) {
	k.Helper()
	for until := time.Now().Add(labtest.Patience); ; time.Sleep(time.Second / 2) {
		r, err := k.folders.Reclaim(k.Context(), "")
		if freed += r.FreedBytes; err == nil && r.Next.IsZero() && len(r.Kept) == 0 {
			return freed
		} else if time.Now().After(until) {
			k.Fatalf("gc ends with %+v, %v", r, err)
		}
	}
}

// onDisk reports whether any peer's store has the start of a file.
func (k curator) onDisk(file []byte) (found bool) {
	_ = filepath.WalkDir(filepath.Dir(k.net.Members("any")[0].Dir), func(path string, _ os.DirEntry, _ error) error {
		if !found && strings.Contains(path, "store") {
			data, _ := os.ReadFile(path)
			found = bytes.Contains(data, file[:64])
		}
		return nil
	})
	return found
}

func (k curator) losesItsKey() {
	ctx, dir := k.Context(), k.tree("deed")
	first := k.add(dir, "deeds")

	// The thief has the owner's key, and does its worst.
	tombstone, err := k.Delete(ctx, "deeds", client.PutOptions{})
	k.does(nil, err)
	k.does(k.Prune(ctx, "deeds", tombstone.Revision))
	if r, err := k.folders.Reclaim(ctx, ""); err != nil || r.FreedBytes != 0 || r.WaitingBytes < 200<<10 {
		k.Errorf("gc within the retention gives %+v, %v", r, err)
	}
	k.fails(client.ErrForbidden)(nil, k.SetRecoveryKey(ctx, proof.NewSecret().Key()))
	k.fails(client.ErrForbidden)(nil, k.SetRetention(ctx, 0))
	k.fails(client.ErrNoRevision)(k.net.NewClient().In(k.Collection()).Get(ctx, "deeds", client.GetOptions{Revision: first}))
	if log, err := k.Client.Log(ctx, "deeds"); err != nil || log[len(log)-1].Revision != tombstone.Revision {
		k.Errorf("the log has %d revisions, %v", len(log), err)
	}

	heir := proof.NewSecret()
	rescuer, err := k.WithRecoveryKey(ctx, k.recovery)
	k.does(nil, err)
	k.does(nil, rescuer.ReplaceOwner(ctx, heir.Key()))
	k.fails(client.ErrForbidden)(k.net.NewClient().Network().Client(k.key, nil).Put(ctx, "more", nil, client.PutOptions{}))
	k.fails(client.ErrForbidden)(k.Grant(ctx, client.Writer{Key: proof.NewSecret().Key()}))

	k.Client = k.Network().Client(heir, nil).AllowCaveats().In(k.Collection()).WithGrant(rescuer.OwnersGrant(heir.Key()))
	k.folders = archive.New(k.Client, 0)
	if orders, err := k.folders.Orders(ctx); err != nil || len(orders) < 3 || slices.ContainsFunc(orders, func(o client.Order) bool { return !o.Void || o.Name != "deeds" }) {
		k.Errorf("the thief's orders are %+v, %v", orders, err)
	}
	moved := k.imported()
	if log, err := moved.Client.Log(ctx, "deeds"); err != nil || !log[len(log)-1].Deleted {
		k.Errorf("an import shows what was hidden, in %d revisions, %v", len(log), err)
	}
	k.does(moved.folders.Cancel(ctx, "deeds"))
	moved.has("deeds", proof.Revision{}, dir)

	k.does(k.folders.Cancel(ctx, "deeds"))
	k.has("deeds", proof.Revision{}, dir) // though its chunks are still deleted
	k.does(k.folders.Tend(ctx, "deeds"))
	k.has("deeds", first, dir)

	// The longest chain of grants carries a large write with the longest name, and verifies with nothing but the genesis.
	clerk := proof.NewSecret()
	grant, err := k.Grant(ctx, client.Writer{Key: clerk.Key()})
	k.does(nil, err)
	saved, err := k.as(clerk, grant).Put(ctx, strings.Repeat("n", proof.MaxNameBytes), make([]byte, 300<<10), client.PutOptions{IfAbsent: true})
	k.does(nil, err)
	k.does(proof.NewVerifier(k.net.Genesis, 1).Verify(saved.Proof, 0))

	k.does(k.Delete(ctx, "deeds", client.PutOptions{}))
	if r, err := archive.New(rescuer, 0).Reclaim(ctx, "deeds"); err != nil || r.FreedBytes < 200<<10 || r.WaitingBytes != 0 {
		k.Errorf("an erasure by the recovery key gives %+v, %v", r, err)
	}
}

// imported returns the curator of a new collection, into which all of k's has been moved.
func (k curator) imported() curator {
	from := k.Network()
	salvage, err := from.Salvage(k.Context(), k.Collection())
	k.does(nil, err)
	k.Client = k.register(proof.NewSecret(), client.RegisterOptions{Retention: new(time.Hour)})
	k.folders = archive.New(k.Client, 0)
	for _, history := range salvage.Blocks {
		k.does(k.Move(k.Context(), from, history))
		if again, err := k.Move(k.Context(), from, history); again != 0 || err != nil {
			k.Errorf("a second move writes %d revisions, %v", again, err)
		}
	}
	return k
}

func (k curator) as(writer proof.Secret, grant *proof.Grant) *client.Client {
	return k.net.NewClient().Network().Client(writer, nil).In(k.Collection()).WithGrant(grant)
}

func (k curator) revokesAWriter() {
	ctx, dir, clerk := k.Context(), k.tree("deed"), proof.NewSecret()
	first := k.add(dir, "deeds")
	grant, err := k.Grant(ctx, client.Writer{Key: clerk.Key(), Prunes: true})
	k.does(nil, err)
	k.does(k.as(clerk, grant).Delete(ctx, "deeds", client.PutOptions{}))
	k.does(archive.New(k.as(clerk, grant), 0).Tend(ctx, "deeds"))
	k.does(nil, k.Revoke(ctx, clerk.Key()))
	k.net.Eventually("the orders have waited", func() bool {
		orders, err := k.folders.Orders(ctx)
		return err == nil && !slices.ContainsFunc(orders, func(o client.Order) bool { return time.Since(o.Due.Std()) < time.Second })
	})
	k.does(k.Grant(ctx, client.Writer{Key: clerk.Key(), Prunes: true})) // which revives none
	if freed := k.sweep(); freed != 0 {
		k.Errorf("a revoked writer's orders have freed %d bytes", freed)
	}
	k.has("deeds", first, dir)
}

func (k curator) importsOrders() {
	ctx, dir, thief := k.Context(), k.tree("deed"), proof.NewSecret()
	k.add(dir, "deeds")
	k.does(k.Put(ctx, "map", []byte("north"), client.PutOptions{}))
	k.does(k.Put(ctx, "draft", make([]byte, 10_000), client.PutOptions{}))
	k.does(k.Delete(ctx, "draft", client.PutOptions{}))
	grant, err := k.Grant(ctx, client.Writer{Key: thief.Key(), Prunes: true})
	k.does(nil, err)
	k.does(k.as(thief, grant).Delete(ctx, "deeds", client.PutOptions{}))
	k.does(archive.New(k.as(thief, grant), 0).Tend(ctx, "deeds"))
	junk, err := k.as(thief, grant).Put(ctx, "map", []byte("junk"), client.PutOptions{})
	k.does(nil, err)
	k.does(k.as(thief, grant).Prune(ctx, "map", junk.Revision))
	k.does(nil, k.Revoke(ctx, thief.Key()))

	heir := curator{T: k.T, net: k.net, Client: k.register(proof.NewSecret(), client.RegisterOptions{Retention: new(time.Second)})}
	heir.folders = archive.New(heir.Client, 0)
	salvage, err := k.Network().Salvage(ctx, k.Collection())
	k.does(nil, err)
	for _, history := range salvage.Blocks {
		o := client.MoveOptions{PublishUnsure: true, AcceptUnanchored: true} // the network may still be settling
		k.does(heir.MoveWith(ctx, k.Network(), history, o))
		if written, err := heir.MoveWith(ctx, k.Network(), history, o); written > 0 || err != nil {
			k.Errorf("a second import writes %d revisions: %v", written, err)
		}
	}
	if freed := heir.sweep(); freed != 0 {
		k.Errorf("other keys' orders have freed %d bytes after an import", freed)
	}
	k.fails(client.ErrAbsent)(heir.Get(ctx, "deeds", client.GetOptions{}))
	k.does(heir.folders.Cancel(ctx, "deeds"))
	k.does(heir.Delete(ctx, "draft", client.PutOptions{}))
	if freed := heir.sweep(); freed < 10_000 {
		k.Errorf("a delete that was given again has freed %d bytes", freed)
	}
	heir.has("deeds", proof.Revision{}, dir)
}

func (k curator) grantsAPrefix() {
	ctx, dir, key := k.Context(), k.tree("map"), proof.NewSecret()
	grant, err := k.Grant(ctx, client.Writer{Key: key.Key(), Prefix: "maps/", Prunes: true})
	k.does(nil, err)
	clerk := k.as(key, grant)
	f, err := archive.New(clerk, 0).Add(ctx, dir, "maps/north", archive.AddOptions{})
	k.does(nil, err)
	k.does(clerk.Prune(ctx, "maps/north", f.Block.Revision))
	k.has("maps/north", proof.Revision{}, dir)

	k.fails(client.ErrForbidden)(clerk.Put(ctx, "deeds", nil, client.PutOptions{}))
	chunks, err := k.List(ctx, client.ListOptions{Prefix: ".lanternpost/chunk/"})
	k.does(nil, err)
	k.fails(client.ErrForbidden)(k.as(key, grant).Delete(ctx, chunks.Entries[0].Name, client.PutOptions{}))
	progress := new(archive.Progress)
	k.fails(client.ErrForbidden)(archive.New(clerk, 0).Add(ctx, dir, "deeds", archive.AddOptions{Progress: progress}))
	if progress.Moved.Load() > 0 {
		k.Error("an add outside the prefix has uploaded its files")
	}

	// The old grant does not outlast the right in the ledger.
	k.does(k.Grant(ctx, client.Writer{Key: key.Key(), Prefix: "maps/"}))
	k.fails(client.ErrForbidden)(clerk.Prune(ctx, "maps/north", f.Block.Revision))
}

func (k curator) prunesAFolder() {
	dir := k.tree("donors", "kept")
	secret, _ := os.ReadFile(filepath.Join(dir, "donors"))
	k.add(dir, "papers")
	k.does(nil, os.Remove(filepath.Join(dir, "donors")))
	second := k.add(dir, "papers")
	third := k.tree("other")
	k.does(k.folders.Add(k.Context(), third, "papers", archive.AddOptions{Remove: []string{"."}}))
	if !k.onDisk(secret) {
		k.Fatal("the file is on no disk to begin with")
	}
	k.does(k.Prune(k.Context(), "papers", second))
	if freed := k.sweep(); freed < 200<<10 || freed > 300<<10 {
		k.Errorf("gc has freed %d bytes", freed)
	}
	k.has("papers", second, dir)
	k.has("papers", proof.Revision{}, third)
	k.net.Eventually("the file has left every disk", func() bool { return !k.onDisk(secret) })
}

func (k curator) copiesAManifest()        { k.copiesAndDeletes(false) }
func (k curator) copiesAManifestAsOfOld() { k.copiesAndDeletes(true) }

func (k curator) copiesAndDeletes(hidesChunks bool) {
	ctx, dir := k.Context(), k.tree("map")
	k.add(dir, "old name")
	manifest, err := k.Get(ctx, "old name", client.GetOptions{})
	k.does(nil, err)
	k.does(k.Put(ctx, "new name", manifest.Data, client.PutOptions{}))
	if roster, err := k.Get(ctx, ".lanternpost/users/any", client.GetOptions{}); err != nil || string(roster.Data) != "new name" {
		k.Errorf("the copy is in no roster: %v", err)
	}
	k.does(k.Delete(ctx, "old name", client.PutOptions{}))
	k.does(k.folders.Tend(ctx, "old name"))
	chunks, err := k.List(ctx, client.ListOptions{Prefix: ".lanternpost/chunk/"})
	if k.does(nil, err); len(chunks.Entries) == 0 {
		k.Error("the chunks of a live copy are hidden")
	}
	for i := 0; hidesChunks && i < len(chunks.Entries); i++ { // as an earlier release did
		k.does(k.Delete(ctx, chunks.Entries[i].Name, client.PutOptions{}))
	}
	k.imported().has("new name", proof.Revision{}, dir)
	k.sweep()
	k.fails(client.ErrNoRevision)(k.Get(ctx, "old name", client.GetOptions{Revision: manifest.Revision}))
	k.has("new name", proof.Revision{}, dir)
}

func (k curator) deletesACopy() {
	ctx := k.Context()
	k.add(k.tree("map"), "original")
	manifest, err := k.Get(ctx, "original", client.GetOptions{})
	k.does(nil, err)
	k.does(k.Put(ctx, "copy", manifest.Data, client.PutOptions{}))
	for _, name := range []string{"copy", "original"} {
		k.does(k.Delete(ctx, name, client.PutOptions{}))
		k.does(k.folders.Tend(ctx, name))
		chunks, err := k.List(ctx, client.ListOptions{Prefix: ".lanternpost/chunk/"})
		if k.does(nil, err); len(chunks.Entries) > 0 != (name == "copy") {
			k.Errorf("once the %s is deleted, %d chunks are shown", name, len(chunks.Entries))
		}
	}
}

// inheritsAFolder has one as earlier releases left them: its space follows from no name, and it is in no roster.
func (k curator) inheritsAFolder() {
	ctx, donor := k.Context(), k
	donor.Client = k.register(proof.NewSecret(), client.RegisterOptions{})
	donor.folders = archive.New(donor.Client, 0)
	donor.add(k.tree("map"), "theirs")
	chunks, err := donor.List(ctx, client.ListOptions{Prefix: ".lanternpost/chunk/"})
	k.does(nil, err)
	for _, e := range append(chunks.Entries, client.Entry{Name: "theirs"}) {
		b, err := donor.Get(ctx, e.Name, client.GetOptions{})
		k.does(nil, err)
		k.does(k.Put(ctx, strings.Replace(e.Name, "theirs", "ours", 1), b.Data, client.PutOptions{Enrolled: true}))
	}
	k.does(k.Delete(ctx, "ours", client.PutOptions{}))
	k.does(k.folders.Tend(ctx, "ours"))
	var freed int64
	k.net.Eventually("gc says why it keeps the chunks", func() bool {
		r, _ := k.folders.Reclaim(ctx, "")
		freed += r.FreedBytes
		return errors.Is(errors.Join(r.Kept...), client.ErrListingOnly)
	})
	k.folders.TrustListing = true
	if later := k.sweep(); freed > 100<<10 || later < 200<<10 {
		k.Errorf("gc has freed %d bytes, and %d more once it trusted the listing", freed, later)
	}
}

// addsSlowly stalls each add until gc has erased what it has uploaded: under a new name, over a folder, and over a tombstone.
func (k curator) addsSlowly() {
	for round := range 3 {
		if round == 2 {
			k.does(k.Delete(k.Context(), "slow", client.PutOptions{}))
		}
		dir, progress := k.tree("a", "z"), new(archive.Progress)
		k.does(k.folders.Add(k.Context(), dir, "slow", archive.AddOptions{Progress: progress, Added: func(e archive.Entry) {
			if e.Path != "z" {
				return
			}
			k.net.Eventually("the files are uploaded", func() bool { return progress.Moved.Load() == 400<<10 })
			if freed := k.sweep(); freed < 400<<10 {
				k.Errorf("in round %d gc has freed %d bytes of an add that seems abandoned", round, freed)
			}
		}}))
		k.has("slow", proof.Revision{}, dir)
	}
}

func (k curator) addsARecoveryKey() {
	ctx, key := k.Context(), proof.NewSecret()
	c := k.register(key, client.RegisterOptions{Retention: new(time.Hour)})
	k.does(nil, c.SetRecoveryKey(ctx, k.recovery.Key()))
	b, err := c.Put(ctx, "deed", nil, client.PutOptions{})
	k.does(nil, err)
	early := c.Network().Client(k.recovery, nil).In(key.Key()).WithGrant(c.OwnersGrant(k.recovery.Key()))
	k.fails(client.ErrForbidden)(early.Prune(ctx, "deed", b.Revision))
	k.fails(client.ErrForbidden)(nil, early.ReplaceOwner(ctx, proof.NewSecret().Key()))
	k.does(nil, c.SetRecoveryKey(ctx, proof.Key{}))

	c = k.register(proof.NewSecret(), client.RegisterOptions{Retention: new(2 * time.Second)})
	k.does(nil, c.SetRecoveryKey(ctx, k.recovery.Key()))
	k.net.Eventually("the recovery key works", func() bool {
		rescuer, err := c.WithRecoveryKey(ctx, k.recovery)
		return err == nil && rescuer.SetRetention(ctx, time.Hour) == nil
	})
}
