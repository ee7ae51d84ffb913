package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/internal/storage/home"
)

var timedEndpoint = flag.String("endpoint", "", "an S3 server to time, with the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")

// TestSpeed puts new objects, and then gets and compares each once. docs/scenarios/s3-speed.sh runs it on three systems.
func TestSpeed(t *testing.T) {
	if *timedEndpoint == "" {
		t.Skip("give -endpoint")
	}
	g := &gateway{t: t, endpoint: *timedEndpoint, keys: home.S3Keys{Access: os.Getenv("AWS_ACCESS_KEY_ID"), Secret: os.Getenv("AWS_SECRET_ACCESS_KEY")}}
	g.connect().withBucket()
	g.put("first", noise(1<<20)) // some servers set up their stores only now
	for _, load := range []struct{ size, count, clients int }{{4 << 10, 2000, 64}, {64 << 20, 8, 4}} {
		data := make([][]byte, load.count)
		for i := range data {
			data[i] = noise(load.size)
		}
		rate := func(call func(key string, data []byte) error) float64 {
			var calls errgroup.Group
			calls.SetLimit(load.clients)
			began := time.Now()
			for _, data := range data {
				calls.Go(func() error { return call(fmt.Sprint(binary.BigEndian.Uint64(data)), data) })
			}
			check(t, calls.Wait())
			return float64(load.count) / time.Since(began).Seconds()
		}
		puts := rate(func(key string, data []byte) error {
			_, err := g.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(data)})
			return err
		})
		gets := rate(func(key string, data []byte) error { g.has(key, data); return nil })
		fmt.Printf("%d bytes: %.2f puts and %.2f gets a second\n", load.size, puts, gets)
	}
}
