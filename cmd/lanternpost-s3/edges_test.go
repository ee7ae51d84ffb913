package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestOddUploadsHarmNoOthers(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "4").gateway().withBucket()

	begun, err := g.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("empty")})
	check(t, err)
	part, err := g.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: begun.Key, UploadId: begun.UploadId, PartNumber: new(int32(1))})
	check(t, err)
	_, err = g.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: begun.Key, UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	})
	check(t, err)
	g.has("empty", nil)

	if _, err := g.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new(strings.Repeat("x", 1025))}); status(err) != http.StatusBadRequest {
		t.Errorf("a key that is too long gives %v", err)
	}

	// Each of these sends more than a socket holds, and then stops, as a client does that is suspended.
	const sleepers = 10
	var asleep atomic.Int32
	blank := make([]byte, 16<<20)
	for i := range sleepers {
		body, sender := io.Pipe()
		defer sender.Close()
		go g.send("PUT", fmt.Sprint("asleep", i), blank, body)
		go func() { sender.Write(blank[1:]); asleep.Add(1) }()
	}
	eventually(t, "no upload waits for one that has stopped", func() bool { return asleep.Load() == sleepers })
	g.put("film", noise(2<<20))
	if keys := g.list("", ""); !slices.Equal(keys, []string{"empty", "film"}) {
		t.Errorf("the bucket has %.20q", keys)
	}
}

func TestCommandsFindAnObjectByItsKey(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g, film := n.gateway().withBucket(), noise(100<<10)
	const key, name = "old film", "s3/maps/old film"
	remove := func() {
		_, err := g.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(key)})
		check(t, err)
	}
	g.put(key, film)
	n.does("check", name)
	remove()
	n.does("cancel", name)
	g.has(key, film)
	remove()
	if freed := n.does("erase", name, "--recovery-key", filepath.Join(n.Home, "..", "recovery.key")); !strings.Contains(freed, "KiB") {
		t.Errorf("erase has %s", freed)
	}
}

func TestNoOutputReplacesWhatALocalNetworkResumesFrom(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	n.gateway().withBucket().put("note", []byte("text"))
	for _, own := range []string{n.Genesis, filepath.Join(filepath.Dir(n.Genesis), "layout.json")} {
		before, err := os.ReadFile(own)
		check(t, err)
		_, err = n.run("cat", "s3/maps/note", "-o", own)
		if after, _ := os.ReadFile(own); err == nil || !bytes.Equal(after, before) {
			t.Errorf("an output to %s gives %v, and leaves %.20q", own, err, after)
		}
	}
}
