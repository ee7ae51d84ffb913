package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
)

var mirrorSeed = flag.Uint64("mirror-seed", 1, "the seed of the random history that is mirrored")

// A view is all that S3 shows of one key: what a get returns, and then its versions and its markers, newest first.
type view []string

func (g *gateway) view(key string) (v view, ids []string) {
	reply, _ := g.ask("HEAD", key, nil)
	v = view{fmt.Sprint(reply.StatusCode, reply.Header.Get("ETag"))}
	page, err := g.ListObjectVersions(g.t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: &key})
	check(g.t, err)
	for _, o := range page.Versions {
		v, ids = append(v, fmt.Sprintf("%.6s=%.6s %v", *o.VersionId, *o.ETag, *o.IsLatest)), append(ids, *o.VersionId)
	}
	for _, m := range page.DeleteMarkers {
		v, ids = append(v, fmt.Sprintf("%.6s marker %v", *m.VersionId, *m.IsLatest)), append(ids, *m.VersionId)
	}
	return v, ids
}

// isPartOf reports whether v has the same current version as whole, and some of its others in the same order.
func (v view) isPartOf(whole view) bool {
	return v[0] == whole[0] && slices.Equal(v, slices.DeleteFunc(slices.Clone(whole), func(line string) bool { return !slices.Contains(v, line) }))
}

// A mirrored key has every view that it has had in the old collection.
type mirrored struct {
	key     string
	views   []view
	reached int // the oldest of those that the new collection may show
	story   []string
}

// The old collection is changed at random, exported, and imported in part or whole, again and again.
// The new one must always show a key as the old one once did, must never go back, and must show it as it is after an import that succeeds.
func TestAnImportedObjectIsAlwaysAsTheOldOneOnceWas(t *testing.T) {
	slow.Test(t)
	n, random, exported := startNetwork(t, "4"), rand.New(rand.NewPCG(*mirrorSeed, 0)), t.TempDir()
	old, other := n.collection("1GB", "--retention", "0"), n.collection("1GB", "--retention", "1h")
	owner, err := home.Identity(other.Home)
	check(t, err)
	importAll := func() string {
		return other.does("import", exported, "--collection", owner.Key().String(), "--made-by", old.does("key"), "--json")
	}
	from, to := old.gateway().withBucket(), other.gateway()
	old.does("export", exported)
	importAll()
	keys := make([]*mirrored, 16)
	for i := range keys {
		keys[i] = &mirrored{key: fmt.Sprintf("key%02d", i), views: []view{{"404"}}}
	}

	erased, behind := false, 0
	for _, versioning := range []types.BucketVersioningStatus{"", "", "Enabled", "Enabled", "Enabled", "Suspended", "Enabled", "Enabled"} {
		if versioning != "" {
			_, err := from.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: versioning}})
			check(t, err)
		}
		for _, k := range keys {
			for range random.IntN(5) {
				k.change(old, from, random)
			}
		}
		if random.IntN(3) == 0 {
			old.does("gc")
			erased = true
		}
		old.does("export", exported)
		for range 2 {
			importSome(other, exported, random)
			for _, k := range keys {
				got, _ := to.view(k.key)
				at := slices.IndexFunc(k.views[k.reached:], func(v view) bool { return slices.Equal(got, v) || erased && got.isPartOf(v) })
				if at < 0 {
					t.Fatalf("%s shows %q, which it never did from change %d on:\n%s", k.key, got, k.reached, strings.Join(k.story, "\n"))
				} else if k.reached += at; !slices.Equal(got, k.views[len(k.views)-1]) {
					behind++
				}
			}
		}
		if versioning != "Suspended" && random.IntN(2) == 0 {
			continue
		}
		importAll()
		for _, k := range keys {
			want, _ := from.view(k.key)
			if got, _ := to.view(k.key); !slices.Equal(got, want) {
				t.Fatalf("%s shows %q, want %q:\n%s", k.key, got, want, strings.Join(k.story, "\n"))
			}
			k.reached, k.story = len(k.views)-1, append(k.story, "all is imported")
		}
		if result := importAll(); !strings.Contains(result, `"revisions_written":0`) {
			t.Fatalf("one more import gives %s", result)
		}
		erased = false
	}
	if behind == 0 {
		t.Error("no import was cut short")
	}
}

// change does one thing to a key in the old collection.
func (k *mirrored) change(old *network, g *gateway, random *rand.Rand) {
	var did string
	switch _, ids := g.view(k.key); random.IntN(10) {
	case 0, 1:
		did = "delete"
		g.remove(k.key)
	case 2, 3, 4:
		if len(ids) > 0 {
			id := ids[random.IntN(len(ids))]
			did = "delete the version " + id
			g.remove(k.key, id)
		}
	case 5:
		did = "cancel"
		_, _ = old.run("cancel", "s3/maps/"+k.key) // there may be nothing to cancel
	default:
		did = "put"
		g.put(k.key, noise([]int{10, 10, 20 << 10}[random.IntN(3)]))
	}
	now, _ := g.view(k.key)
	k.views, k.story = append(k.views, now), append(k.story, fmt.Sprintf("%d. %s: %q", len(k.views), did, now))
}

// importSome imports an export as if a quarter of its revisions and chunks could not be had.
func importSome(to *network, dir string, random *rand.Rand) {
	c, err := client.Open(to.Home)
	check(to.T, err)
	defer c.Close()
	e, err := export.Open(to.Context(), dir, c.Key())
	check(to.T, err)
	journal, err := export.OpenJournal(e.JournalPath(c), c)
	check(to.T, err)
	defer journal.Close()
	withheld := make(map[*client.Remnant]bool)
	for _, r := range slices.Concat(e.Blocks...) {
		withheld[r] = random.IntN(4) == 0
	}
	stock := archive.NewStock(e.Blocks, func(ctx context.Context, r *client.Remnant) ([]byte, error) {
		if withheld[r] {
			return nil, fmt.Errorf("%w: withheld", client.ErrRefused)
		}
		return e.Bytes(ctx, r)
	})
	a := archive.New(c, 0)
	check(to.T, export.Each(to.Context(), stock.Blocks, func(ctx context.Context, history []*client.Remnant) error {
		name := history[0].Proof().Proposal.Name
		imported, _ := a.Import(ctx, stock, history, archive.ImportOptions{Journal: journal.Earlier(name)})
		return journal.Add(name, imported.Copies)
	}))
}
