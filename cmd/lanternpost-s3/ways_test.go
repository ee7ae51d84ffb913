package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/markstest"
	"lanternpost.org/lanternpost/internal/storage/home"
)

func onStage(t *testing.T) (*markstest.Stage, *network) {
	t.Parallel()
	stage := markstest.Start(t)
	dir := stage.Home(t)
	return stage, &network{t, &localnet.Manifest{Home: dir, Genesis: home.GenesisPath(dir)}}
}

// way is a request whose plain answer has a status, and a text in its body. S3 has no means to pass on a caveat.
func (g *gateway) way(status int, want, method, path string, headers ...string) markstest.Way {
	return markstest.Way{Name: fmt.Sprint(method, " ", path, headers), Mute: true, Try: func() (o markstest.Outcome) {
		reply, err := http.DefaultClient.Do(g.request(method, path, nil, nil, headers...))
		if err != nil {
			return markstest.Outcome{Said: err.Error()}
		}
		body, err := io.ReadAll(reply.Body)
		o.Said = fmt.Sprint(reply.Status, " ", string(body), errors.Join(err, reply.Body.Close()))
		o.Refused = reply.StatusCode == http.StatusServiceUnavailable
		o.Plain, o.Right = !o.Refused, reply.StatusCode == status && strings.Contains(string(body), want)
		return o
	}}
}

func TestEveryStateShowsThroughS3(t *testing.T) {
	slow.Test(t)
	for _, state := range markstest.Reads {
		t.Run(state.Name, func(t *testing.T) {
			stage, n := onStage(t)
			g := n.gateway().withBucket()
			g.put("plain", []byte("Dear Tom"))
			g.put("gone", nil)
			g.remove("gone")
			_, err := g.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
				Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
			})
			check(t, err)
			first := g.put("letter", []byte("A draft"))
			newest := g.put("letter", []byte("Dear Ada"))
			g.put("marked", nil)
			g.remove("marked")
			stage.Enter(state, archive.IsObjectBlock)
			state.Check(t,
				g.way(200, "Dear Tom", "GET", "plain"),
				g.way(200, "Dear Ada", "GET", "letter"),
				g.way(200, "", "HEAD", "letter"),
				g.way(206, "Ada", "GET", "letter", "Range", "bytes=5-"),
				g.way(412, "", "GET", "letter", "If-Match", `"other"`),
				g.way(200, "Dear Ada", "GET", "letter?versionId="+newest),
				g.way(200, "A draft", "GET", "letter?versionId="+first),
				g.way(200, "LPR", "GET", "letter?receipt"),
				g.way(200, "TagSet", "GET", "letter?tagging"),
				g.way(404, "NoSuchKey", "GET", "gone"),
				g.way(404, "", "HEAD", "gone"),
				g.way(404, "", "GET", "marked"),
				g.way(200, "<Key>letter</Key>", "GET", "?list-type=2&prefix=letter"),
				g.way(200, "<KeyCount>0</KeyCount>", "GET", "?list-type=2&prefix=gone"),
				g.way(200, "<KeyCount>0</KeyCount>", "GET", "?list-type=2&prefix=marked"),
				g.way(200, first, "GET", "?prefix=letter&versions"),
				g.way(412, "", "PUT", "letter", "If-None-Match", "*"),
			)
		})
	}
}

func TestAnUndatedWriteIsNoSuccessInS3(t *testing.T) {
	slow.Test(t)
	for _, state := range []markstest.State{markstest.InTime, markstest.Late} {
		t.Run(state.Name, func(t *testing.T) {
			stage, n := onStage(t)
			g := n.gateway().withBucket()
			g.put("letter", nil)
			stage.Enter(state, archive.IsObjectBlock)
			state.CheckOne(t, g.way(200, "", "PUT", "letter"))
			state.CheckOne(t, g.way(204, "", "DELETE", "letter"))
		})
	}
}
