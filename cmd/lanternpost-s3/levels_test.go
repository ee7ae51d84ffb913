package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// startAtLevel7 starts the nodes itself, since up would raise the level.
func startAtLevel7(t *testing.T) *network {
	t.Parallel()
	plan := localnet.DefaultPlan(4, 1)
	plan.Rules = int(record.Level7)
	local, err := localnet.Open(t.TempDir(), plan)
	check(t, err)
	t.Cleanup(local.Close)
	invite := func(offer record.Offer) string {
		return record.Invite(local.Genesis.Network, local.Owner, proof.NewSecret(), offer).String()
	}
	for _, node := range local.Nodes {
		more := []string{"--consensus", node.Consensus}
		if node.Role == localnet.Peer {
			more = []string{"--invitation", invite(record.Offer{For: record.ForPeers, Uses: 1})}
		}
		args := append([]string{string(node.Role), "--home", node.Dir, "--genesis", local.GenesisFor(node), "--listen", node.Listen}, more...)
		check(t, local.Start(node, exec.Command("lanternpost", args...)))
	}
	n := &network{t, &localnet.Manifest{Home: t.TempDir(), Genesis: local.GenesisPath()}}
	invitation := invite(record.Offer{For: record.ForCollections, Uses: 1, QuotaBytes: 1 << 30})
	eventually(t, "a block is saved", func() bool {
		_, _ = n.run("register", invitation, "--genesis", n.Genesis)
		_, err := n.run("put", "first", n.Genesis)
		return err == nil
	})
	return n
}

// A put that is held between its votes and its proof must not land beneath the delete of another version.
func TestDeletingOneVersionLosesNoOther(t *testing.T) {
	slow.Test(t)
	for name, start := range map[string]func(*testing.T) *network{"level 7": startAtLevel7, "newest": func(t *testing.T) *network { return startNetwork(t, "4") }} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			slow, other := n.gateway().withBucket().withVersions(), n.gateway()
			put := func(g *gateway, key string) string {
				out, err := g.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(key)})
				if err != nil { // its outcome is unknown, which promises nothing
					return ""
				}
				return *out.VersionId
			}
			for round := range 4 {
				const keys = 48
				var old, mine [keys]string
				key := func(i int) string { return fmt.Sprintf("key%d-%02d", round, i) }
				for i := range keys {
					old[i] = other.put(key(i), nil)
				}
				var puts, rivals errgroup.Group
				answered := make(chan struct{}, keys)
				for i := range keys {
					puts.Go(func() error { mine[i] = put(slow, key(i)); answered <- struct{}{}; return nil })
				}
				<-answered // so the others are at every stage
				resume := pause(t, slow.process)
				for i := range keys {
					rivals.Go(func() error {
						put(other, key(i))
						_, _ = other.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(key(i)), VersionId: &old[i]})
						return nil
					})
				}
				rivals.Wait()
				resume()
				puts.Wait()
				for i, id := range mine {
					if id != "" {
						other.hasVersion(key(i), id, []byte(key(i)))
					}
				}
			}
		})
	}
}

func TestAtLevel7VersionsAreOrderedErasedOnlyIfTheLogIsWhole(t *testing.T) {
	slow.Test(t)
	n := startAtLevel7(t)
	g := n.gateway().withBucket().withVersions()
	for key, want := range map[string]int{"chain": 1, "plain": 4} {
		first, second := g.put(key, []byte("first")), g.put(key, []byte("second"))
		if key == "plain" { // as an older gateway writes
			n.rewrite(n.blocks("s3/maps/plain")[0], slices.Clone)
		}
		g.remove(key, first)
		if ids, shown := g.versions(key), n.revisions("s3/maps/"+key); !slices.Equal(ids, []string{second}) || len(shown) != want {
			t.Errorf("%s has the versions %q, and the revisions %q", key, ids, shown)
		}
		g.remove(key, second)
		g.expect(http.StatusNotFound, "GET", key, "")
		n.does("cancel", "s3/maps/"+key)
		g.hasVersion(key, first, []byte("first"))
	}
}

// grantee starts a gateway whose key has a grant with a prefix.
func (n *network) grantee(prefix string) *gateway {
	other := &network{n.T, &localnet.Manifest{Home: n.TempDir(), Genesis: n.Genesis}}
	var key, granted struct{ ID, Grant string }
	check(n.T, json.Unmarshal([]byte(other.does("key", "--json")), &key))
	check(n.T, json.Unmarshal([]byte(n.does("grant", key.ID, "--prefix", prefix, "--prune", "--json")), &granted))
	other.does("accept", granted.Grant, "--genesis", n.Genesis)
	owner, err := home.Identity(n.Home)
	check(n.T, err)
	return n.gatewayIn(other.Home, "--collection", owner.Key().String())
}

func TestAGrantsPrefixCoversItsOwnUploadsAndNoOthers(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	owner, g, film := n.gateway().withBucket(), n.grantee("s3/maps/my films/"), noise(50<<10)
	g.put("my films/note", nil)
	upload, err := g.part(g.begin("my films/peru"), 1, film)
	check(t, err)
	_, err = g.CompleteMultipartUpload(t.Context(), upload)
	check(t, err)
	owner.has("my films/peru", film)
	if left := n.blocks("s3."); len(left) != 1 {
		t.Errorf("beside the bucket there are %q", left)
	}
	g.expect(http.StatusForbidden, "POST", "other?uploads", "")
	g.expect(http.StatusForbidden, "DELETE", "other?uploadId="+*owner.begin("other").UploadId, "")
}

func TestAPutThatAGrantForbidsStoresNothing(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	n.gateway().withBucket()
	g, before := n.grantee("s3/maps/ann/"), n.blocks(record.ReservedPrefix)
	for _, size := range []int{100 << 10, 2 << 20} {
		if reply, _ := g.ask("PUT", "bob/film", noise(size)); reply.StatusCode != http.StatusForbidden {
			t.Errorf("%d bytes get %s", size, reply.Status)
		}
	}
	if after := n.blocks(record.ReservedPrefix); len(after) != len(before) {
		t.Errorf("there were %d chunks and the like, and there are %d", len(before), len(after))
	}
}
