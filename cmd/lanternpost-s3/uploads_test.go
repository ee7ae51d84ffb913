package main

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

func openClient(t *testing.T, dir string) *client.Client {
	c, err := client.Open(dir)
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// editBlock saves a block again, as edit leaves its bytes.
func editBlock(t *testing.T, c *client.Client, name string, edit func([]byte) []byte) {
	t.Helper()
	b, err := c.Get(t.Context(), name, client.GetOptions{})
	check(t, err)
	_, err = c.Put(t.Context(), name, edit(b.Data), client.PutOptions{})
	check(t, err)
}

func TestAGrantCannotForgeOrBreakTheListingOfUploads(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	owner, ann := n.gateway().withBucket(), n.grantee("s3/maps/ann a/")
	owner.begin("bob a/chile")
	ann.begin("ann a/chile")
	collection := openClient(t, n.Home).Collection()
	grant, err := home.Grant(ann.home, collection)
	check(t, err)
	asAnn := openClient(t, ann.home).In(collection).WithGrant(grant)
	for _, edit := range []func([]byte) []byte{
		func(data []byte) []byte { return bytes.Replace(data, []byte(`"ann a/`), []byte(`"bob a/`), 1) },
		func([]byte) []byte { return []byte("no upload") },
		func([]byte) []byte { return []byte("LPO\x02") },
	} {
		editBlock(t, asAnn, n.blocks("s3.uploads/maps/" + *ann.begin("ann a/peru").UploadId)[0], edit)
		listed, err := owner.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: bucket})
		check(t, err)
		var keys []string
		for _, u := range listed.Uploads {
			keys = append(keys, *u.Key)
		}
		if !slices.Equal(keys, []string{"ann a/chile", "bob a/chile"}) {
			t.Errorf("the listing has %q", keys)
		}
	}
}

func TestAnAbortFailsIfTheUploadsVersionHasBeenReplaced(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()
	for _, key := range []string{"without-versions", "with-versions"} {
		upload, err := g.part(g.begin(key), 1, []byte("part"))
		check(t, err)
		name, file := n.blocks("s3.uploads/")[0], filepath.Join(t.TempDir(), "upload")
		n.does("get", name, "-o", file)
		_, err = g.CompleteMultipartUpload(t.Context(), upload)
		check(t, err)
		n.does("put", name, file) // as it is until the completion has ended it
		g.put(key, []byte("later"))
		g.expect(http.StatusNotFound, "DELETE", key+"?uploadId="+*upload.UploadId, "")
		if left := n.blocks("s3.uploads/"); len(left) > 0 {
			t.Fatalf("%q are left", left)
		}
		g.withVersions()
	}
}

func TestADeleteOfAnAbsentKeyGivesNoOrderWhileAMemberIsSilent(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()
	n.signalPeers(syscall.SIGSTOP, 1)
	g.expect(http.StatusNoContent, "DELETE", "absent", "")
	n.signalPeers(syscall.SIGCONT, 1)
	if orders := n.does("orders", "--prefix", "s3/maps/", "--json"); strings.Contains(orders, "absent") {
		t.Errorf("the orders are %s", orders)
	}
}

func TestAFastClockDoesNotDateLaterVersionsInTheFuture(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g, c := n.gateway().withBucket(), openClient(t, n.Home)
	g.put("peru", []byte("first"))
	name := n.blocks("s3/maps/peru")[0]
	editBlock(t, c, name, func(data []byte) []byte {
		o, err := archive.ParseObject(data)
		check(t, err)
		o.Date = proof.At(time.Now().AddDate(1, 0, 0))
		return o.Encode()
	})
	eventually(t, "a put is dated in the present", func() bool { // which takes a member that has the stamp
		if b, err := c.Get(t.Context(), name, client.GetOptions{}); err != nil || b.Proof.Stamp == nil {
			return false
		}
		g.put("peru", []byte("later"))
		reply, _ := g.ask("HEAD", "peru", nil)
		date, err := http.ParseTime(reply.Header.Get("Last-Modified"))
		return err == nil && time.Since(date).Abs() < time.Hour
	})
}

const someToken = "lanternpost-token-ABCDEFGHIJKLMNOPQRSTUVWXYZ"

func TestASecretIsRefusedInWhatDescribesAnObject(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()
	g.put("peru", nil)
	for _, header := range [][]string{{"X-Amz-Meta-Note", someToken}, {"Content-Disposition", someToken}, {"X-Amz-Tagging", "note=" + someToken}} {
		g.expect(http.StatusForbidden, "PUT", "chile", "", header...)
		g.expect(http.StatusForbidden, "POST", "chile?uploads", "", header...)
	}
	g.expect(http.StatusForbidden, "PUT", someToken, "")
	g.expect(http.StatusForbidden, "PUT", "chile", "", "X-Amz-Copy-Source", "maps/peru", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Note", someToken)
	g.expect(http.StatusForbidden, "PUT", "peru?tagging", tagging(someToken))
}

func tagging(text string) string {
	return "<Tagging><TagSet><Tag><Key>note</Key><Value>" + text + "</Value></Tag></TagSet></Tagging>"
}

func TestAnObjectThatWasSavedWithASecretCanLoseItsVersions(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket().withVersions()
	filler, blank := strings.Repeat("Our notes. ", 40), strings.Repeat("x", len(someToken))
	first, second := g.put("notes", []byte("draft")), g.put("notes", []byte(filler+blank))
	editBlock(t, openClient(t, n.Home), n.blocks("s3/maps/notes")[0], func(data []byte) []byte { return bytes.Replace(data, []byte(blank), []byte(someToken), 1) }) // as an earlier release let it through
	g.has("notes", []byte(filler+someToken))
	g.expect(http.StatusNoContent, "DELETE", "notes?uploadId="+*g.begin("notes").UploadId, "")
	g.expect(http.StatusOK, "PUT", "notes?tagging", tagging("old"))
	g.remove("notes", first)
	if ids := g.versions("notes"); !slices.Equal(ids, []string{second}) {
		t.Errorf("the key has the versions %q", ids)
	}
	g.remove("notes", second)
	g.expect(http.StatusNotFound, "HEAD", "notes", "")
}

func TestUploadsThroughTwoGatewaysDoNotFailHalfWay(t *testing.T) {
	slow.Test(t)
	if knownbug.Open(t, "archive-7106", "the first was refused half way") {
		return
	}
	n := startNetwork(t, "4").collection("30MB")
	one, other := n.gateway().withBucket(), n.gateway()
	const begun = 8_000_000
	film := noise(28_000_000)
	rest, resume := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		reply, err := one.send("PUT", "first", film, io.MultiReader(bytes.NewReader(film[:begun]), rest))
		if err == nil {
			if reply.Body.Close(); reply.StatusCode != http.StatusOK {
				err = errors.New(reply.Status)
			}
		}
		ended <- err
	}()
	eventually(t, "the first has been admitted", func() bool { return n.used() > 1_000_000 })
	if reply, _ := other.ask("PUT", "second", noise(20_000_000)); reply.StatusCode == http.StatusOK {
		eventually(t, "the second has been counted", func() bool { return n.used() > 21_000_000 })
	}
	go func() {
		resume.Write(film[begun:])
		resume.Close()
	}()
	if err := <-ended; err != nil {
		t.Errorf("the first was refused half way: %v", err)
	}
	rest.Close()
}
