package outside

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"lukechampine.com/blake3"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// addFile stores a folder of one file, and returns its revision.
func addFile(t *testing.T, n *network, name string, content []byte) string {
	dir, when := t.TempDir(), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	must(t, os.WriteFile(dir+"/file.bin", content, 0o644))
	must(t, os.Chtimes(dir+"/file.bin", when, when))
	var added struct{ Revision string }
	must(t, lanternpost(n.Home, nil, "add", dir, name, "--json").decode(&added))
	return added.Revision
}

func TestWhatTheGatewayTellsCachesIsTrue(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	files := "/files/" + n.Collection + "/"

	// A cache that holds a proof from before its stamp asks whether it is still good.
	t.Run("a proof that has gained a stamp is not called unchanged", func(t *testing.T) {
		var early response
		for range 10 { // one in a few hundred is stamped at once
			n.request("PUT", n.blocks()+"deed", []byte("x"), n.authorization())
			if early = n.request("GET", n.blocks()+"deed?proof", nil); len(early.body) < 1750 {
				break
			}
		}
		eventually(t, "the proof is stamped", func() error {
			if bytes.Equal(n.request("GET", n.blocks()+"deed?proof", nil).body, early.body) {
				return errors.New("not yet")
			}
			return nil
		})
		if r := n.request("GET", n.blocks()+"deed?proof", nil, "If-None-Match: "+early.header.Get("ETag")); r.status == 304 {
			t.Errorf("the proof has changed, but its ETag is still %s, and the answer is 304", r.header.Get("ETag"))
		}
	})

	pinned := files + "film/file.bin?revision=" + addFile(t, n, "film", make([]byte, 3<<20))
	t.Run("200 has the whole file", func(t *testing.T) {
		if r := n.request("GET", pinned, nil, "Range: bytes=-0"); r.status == 200 && len(r.body) != 3<<20 {
			t.Errorf("200 with %d bytes of %d, the file's ETag, and Cache-Control: %s", len(r.body), 3<<20, r.header.Get("Cache-Control"))
		}
	})
	t.Run("errors may not be cached", func(t *testing.T) {
		if r := n.request("GET", pinned, nil, `If-Match: "other"`); strings.Contains(r.header.Get("Cache-Control"), "max-age") {
			t.Errorf("%d with Cache-Control: %s", r.status, r.header.Get("Cache-Control"))
		}
	})
	t.Run("a resumed download does not join two versions", func(t *testing.T) {
		addFile(t, n, "build", []byte("aaaaaaaa"))
		began := n.request("GET", files+"build/file.bin", nil, "Range: bytes=0-3")
		addFile(t, n, "build", []byte("bbbbbbbb"))
		if r := n.request("GET", files+"build/file.bin", nil, "Range: bytes=4-", "If-Range: "+began.header.Get("Last-Modified")); r.status == 206 {
			t.Errorf("the reader has %s%s", began.body, r.body)
		}
	})
	t.Run("a revision that cannot be read is not taken for the newest", func(t *testing.T) {
		if r := n.request("GET", files+"build/file.bin?revision=1.1;", nil); r.status == 200 {
			t.Errorf("200 with revision %s", r.header.Get("Lanternpost-Revision"))
		}
	})
}

// "A read marked fresh is at least as new as every write saved before it", and strict "refuses unless the cohort confirms that the revision is the newest".
func TestAnOlderRevisionIsNeitherFreshNorStrict(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	var old struct{ Revision string }
	must(t, lanternpost(n.Home, []byte("draft"), "put", "letter", "-", "--json").decode(&old))
	must(t, lanternpost(n.Home, []byte("final"), "put", "letter", "-", "--json").decode(new(any)))
	if r := lanternpost(n.Home, nil, "get", "letter", "--revision", old.Revision, "--strict", "--json", "-o", os.DevNull); r.code == done {
		t.Errorf("a strict read of the older revision gives %v", r)
	}
	if r := n.request("GET", n.blocks()+"letter?strict&revision="+old.Revision, nil); r.header.Get("Lanternpost-Fresh") == "true" {
		t.Errorf("the gateway gives %v with Lanternpost-Fresh: true, and Cache-Control: %s", r, r.header.Get("Cache-Control"))
	}
}

// "Its memory is --cache-mib, and at most a chunk for each connection." Any owner or grantee can store this
// folder, of 170 KB, and any stranger can ask any gateway for the path. A request has room for 32 times as many levels.
func TestOneRequestCannotFillAGatewaysMemory(t *testing.T) {
	slow.Test(t)
	const levels = 1000
	n := startNetwork(t, 7)
	put := func(name string, data []byte) {
		if r := n.request("PUT", n.blocks()+name, data, n.authorization()); r.status != 200 {
			t.Fatal(r)
		}
	}
	compressor, _ := zstd.NewWriter(nil, zstd.WithWindowSize(1<<20))
	blob := make([]byte, 34) // a Blob1 of no bytes
	for range levels {
		entry := append([]byte{1, 'a', 1, 0, 0}, blob...) // the folder "a"
		listing := make([]byte, 1<<20)
		copy(listing, append([]byte{byte(len(entry))}, entry...))
		hash := blake3.Sum256(listing)
		put(fmt.Sprintf(".lanternpost/chunk/%x", hash), compressor.EncodeAll(listing, nil))
		blob = append(append(binary.AppendUvarint(nil, 1<<20), 0), hash[:]...)
	}
	put("deep", append([]byte("LPA\x01\x00\x00"), blob...))

	home, _ := n.newHome()
	public := n.through(home, "--cache-mib", "64")
	r := public.request("GET", "/files/"+n.Collection+"/deep/"+strings.Repeat("a/", levels)+"b", nil)
	if peak := peakMiB(t, public.up); peak > 400 {
		t.Errorf("one request, which gave %d, took a gateway with a cache of 64 MiB to %d MiB", r.status, peak)
	}
}

func peakMiB(t *testing.T, p *os.Process) (peak int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid))
	must(t, err)
	fmt.Sscanf(string(status[bytes.Index(status, []byte("VmHWM:")):]), "VmHWM: %d", &peak)
	return peak >> 10
}

// Any owner or grantee can store these folders, of 10 MB in all. One address may have 64 connections.
func TestListsOfFoldersCannotFillAGatewaysMemory(t *testing.T) {
	slow.Test(t)
	const folders, entries, readers = 250, 4096, 4
	n := startNetwork(t, 7)
	manifest := binary.AppendUvarint([]byte("LPA\x03\x00\x00\x00\x00\x00"), entries)
	manifest = binary.AppendUvarint(append(manifest, "a space!\x00\x00"...), entries)
	for i := range entries {
		manifest = fmt.Appendf(manifest, "\x04%04d\x01\x00\x00\x00", i) // an empty folder
	}
	var names []string
	for i := range folders {
		names = append(names, fmt.Sprint(i))
		n.request("PUT", n.blocks()+names[i], manifest, n.authorization())
	}
	n.request("PUT", n.blocks()+".lanternpost/folders?replace", []byte(strings.Join(names, "\n")), n.authorization())

	home, _ := n.newHome()
	public := n.through(home, "--cache-mib", "64")
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() { public.request("GET", "/v1/folders/"+n.Collection, nil) })
	}
	reading.Wait()
	if peak := peakMiB(t, public.up); peak > 400 {
		t.Errorf("%d requests took a gateway with a cache of 64 MiB to %d MiB", readers, peak)
	}
}

// A folder's name may have slashes. The floor is for that name, and not for the shorter ones.
func TestAFloorCanBeGivenForAFolderWithASlashInItsName(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	floor := "Lanternpost-Min-Revision: " + addFile(t, n, "skerry/papers", []byte("x"))
	if r := n.request("GET", "/files/"+n.Collection+"/skerry/papers/file.bin", nil, floor); r.status != 200 {
		t.Error(r)
	}
}

// "It answers to the names in the certificate."
func TestAGatewayAnswersToAWildcardCertificatesNames(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"*.library.example"}, NotAfter: time.Now().Add(time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	secret, _ := x509.MarshalPKCS8PrivateKey(key)
	home, _ := n.newHome()
	file := filepath.Join(home, "tls.pem")
	must(t, os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...), 0o600))
	process := n.spawn("tls", []string{filepath.Join(bin, "lanternpost"), "gateway", "--home", home, "--genesis", n.Genesis, "--listen", "127.0.0.1:0", "--tls-cert", file, "--tls-key", file})
	defer process.Kill()
	var url []byte
	eventually(t, "the gateway listens", func() error {
		log, _ := os.ReadFile(filepath.Join(n.dir, "tls.log"))
		if url = regexp.MustCompile(`https://127\.0\.0\.1:\d+`).Find(log); url == nil {
			return errors.New(string(log))
		}
		return nil
	})
	request, _ := http.NewRequest("GET", string(url)+"/read/", nil)
	request.Host = "archive.library.example"
	reply, err := (&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}).RoundTrip(request)
	must(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != 200 {
		t.Errorf("%s gives %s", request.Host, reply.Status)
	}
}
