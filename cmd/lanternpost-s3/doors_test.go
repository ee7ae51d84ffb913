package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func fetch(t *testing.T, method, url string) (int, []byte) {
	t.Helper()
	request, err := http.NewRequest(method, url, nil)
	check(t, err)
	reply, err := http.DefaultClient.Do(request)
	check(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	check(t, err)
	return reply.StatusCode, body
}

// serves waits out any doubt, and then insists on a status, and on a body unless that is nil.
func serves(t *testing.T, url string, want int, content []byte) {
	t.Helper()
	eventually(t, url+" is confirmed", func() bool {
		status, body := fetch(t, "GET", url)
		if status != 503 && (status != want || content != nil && !bytes.Equal(body, content)) {
			t.Errorf("%s gets %d and %d bytes: %.300q", url, status, len(body), body)
		}
		return status != 503
	})
}

// keysBy returns all keys and common prefixes, in pages of two.
func (g *gateway) keysBy(bucket, prefix, delimiter string) (keys []string) {
	g.t.Helper()
	pages := s3.NewListObjectsV2Paginator(g, &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: new(int32(2))})
	for pages.HasMorePages() {
		page, err := pages.NextPage(g.t.Context())
		check(g.t, err)
		var some []string
		for _, o := range page.Contents {
			some = append(some, fmt.Sprint(*o.Key, " ", *o.Size))
		}
		for _, p := range page.CommonPrefixes {
			some = append(some, *p.Prefix)
		}
		slices.Sort(some)
		keys = append(keys, some...)
	}
	return keys
}

func TestFoldersAndObjectsAreBehindEveryDoor(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4").collection("1GB")
	id, owner, tree := n.does("key"), n.gateway().withBucket(), t.TempDir()
	content := make(map[string][]byte)
	for i, key := range []string{"a-b", "a.txt", "a/b/c", "a/b-c", "a/d", "a0", "empty", "z/y/x/w/v/u/t/s/r/film"} {
		content[key] = noise(map[string]int{"empty": -100 - i, "film": 2 << 20}[filepath.Base(key)] + 100 + i)
		owner.put(key, content[key])
		check(t, os.MkdirAll(filepath.Dir(tree+"/"+key), 0o755))
		check(t, os.WriteFile(tree+"/"+key, content[key], 0o644))
	}
	n.does("add", tree, "atlas", "--allow-unconfirmed")
	n.does("add", tree, "Old Maps/2020", "--allow-unconfirmed")

	deny := t.TempDir() + "/deny"
	check(t, os.WriteFile(deny, fmt.Appendf(nil, "%s/atlas/a/d\n%s/s3/maps/a/d\n%x\n", id, id, sha256.Sum256(content["a0"])), 0o644))
	_, log := start(t, "lanternpost-s3", "--public", "--deny", deny, "--home", n.Home, "--listen", "127.0.0.1:0")
	open := &gateway{t: t}
	open.keys.Access, open.keys.Secret = "anybody", "anything"
	eventually(t, "the gateway listens", func() bool {
		open.endpoint = string(regexp.MustCompile(`http://[\d.:]+`).Find(log()))
		return open.endpoint != ""
	})
	open.connect()
	for _, prefix := range []string{"", "a", "a/", "a/b", "z/y/", "nothing"} {
		for _, delimiter := range []string{"", "/", "-", "/b"} {
			if want, got := owner.keysBy("maps", prefix, delimiter), open.keysBy("atlas", prefix, delimiter); !slices.Equal(got, want) {
				t.Errorf("below %q by %q the folder has %q, and the bucket %q", prefix, delimiter, got, want)
			}
		}
	}
	for key, data := range content {
		serves(t, n.Gateway+"/files/"+id+"/s3/maps/"+key, 200, data)
		for _, bucket := range []string{"/maps/", "/atlas/"} {
			if key == "a/d" || key == "a0" {
				serves(t, open.endpoint+bucket+key, 451, nil)
			} else {
				serves(t, open.endpoint+bucket+key, 200, data)
			}
		}
	}
	serves(t, open.endpoint+"/Old%20Maps%EF%BC%8F2020/a.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Signature=0", 200, content["a.txt"])
	for _, url := range []string{open.endpoint + "/atlas/a", open.endpoint + "/atlas/a//b/c", open.endpoint + "/none/a", n.Gateway + "/files/" + id + "/s3/maps/a0/a0"} {
		serves(t, url, 404, nil)
	}
	for _, query := range []string{"/atlas?versions", "/atlas?uploads", "/atlas?versioning", "/atlas?location", "/atlas/a.txt?tagging"} {
		serves(t, open.endpoint+query, 200, nil)
	}
	buckets, err := open.ListBuckets(t.Context(), new(s3.ListBucketsInput))
	if check(t, err); len(buckets.Buckets) != 3 {
		t.Errorf("there are %d buckets", len(buckets.Buckets))
	}
	for _, call := range []string{"PUT /maps/a0", "PUT /new", "DELETE /maps/a0", "POST /maps?delete", "POST /maps/film?uploads"} {
		if method, path, _ := strings.Cut(call, " "); first(fetch(t, method, open.endpoint+path)) != 403 {
			t.Errorf("%s is not refused", call)
		}
	}

	out := t.TempDir()
	succeeds := func(args ...string) (output string) {
		t.Helper()
		eventually(t, fmt.Sprint(args, " is confirmed"), func() bool {
			text, err := n.run(args...)
			if exit, ok := err.(*exec.ExitError); ok && exit.ExitCode() != 9 && exit.ExitCode() != 4 {
				t.Fatalf("%q: %v: %s", args, err, exit.Stderr)
			}
			output = string(text)
			return err == nil
		})
		return output
	}
	succeeds("restore", "s3/maps", out, "--sync")
	if differences, err := exec.Command("diff", "-r", tree, out).CombinedOutput(); err != nil {
		t.Errorf("the bucket comes back otherwise: %s", differences)
	}
	for want, args := range map[string][]string{
		`"path":"b/c"`: {"ls", "s3/maps/a", "--json"}, "maps/a.txt": {"ls", "s3"}, "s3/maps/a/b-c": {"find", "b-c"}, `"checked":8,`: {"check", "s3/maps", "--json"}, `"checked":3,`: {"check", "--prefix", "s3/maps/a/", "--json"},
	} {
		if got := succeeds(args...); !strings.Contains(got, want) {
			t.Errorf("%q gives %s", args, got)
		}
	}
	owner.put("a0", []byte("newer"))
	owner.put("../escape", []byte("x"))
	owner.put("a", []byte("x"))
	_, err = n.run("restore", "s3/maps", out+"/second")
	if _, absent := os.Stat(out + "/escape"); err == nil || absent == nil || !strings.Contains(succeeds("ls", "s3/maps"), "../escape") {
		t.Errorf("with keys that cannot be paths, a restore gives %v", err)
	}
	if n.run("restore", "s3/maps", out); !bytes.Equal(first(os.ReadFile(out+"/a0")), content["a0"]) {
		t.Error("a restore has replaced what only waits to be erased")
	}

	for _, key := range []string{"a/d", "a.txt"} {
		_, err := owner.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key})
		check(t, err)
	}
	eventually(t, "the prefix is erased", func() bool {
		succeeds("erase", "--prefix", "s3/maps/a/", "--recovery-key", n.Home+"/recovery.key")
		return !strings.Contains(succeeds("orders"), "a/d")
	})
	succeeds("cancel", "s3/maps")
	serves(t, n.Gateway+"/files/"+id+"/s3/maps/a.txt", 200, content["a.txt"])
	serves(t, n.Gateway+"/files/"+id+"/s3/maps/a/d", 404, nil)
}

func first[A, B any](a A, _ B) A { return a }
