package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/gateway"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A withholder keeps a writer's proof from the members.
type withholder struct {
	rpc.Caller
	keep func(*wire.Publish)
}

func (w withholder) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if publish, ok := request.(*wire.Publish); ok {
		w.keep(publish)
		go done(nil, rpc.ErrUnreachable)
	} else {
		w.Caller.Go(to, request, timeout, done)
	}
}

// strand returns a proven revision of which no member has the proof. Without data it is a tombstone.
func strand(t *testing.T, n *labtest.Network, name string, data []byte) wire.Copy {
	proofs := make(chan proof.Proof, 1)
	n.Eventually("a write has its votes", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller {
			return withholder{c, func(p *wire.Publish) {
				select {
				case proofs <- p.Proof:
				default:
				}
				cancel()
			}}
		}})
		n.Must(err)
		defer network.Close()
		if c := network.Client(n.Owner, nil); data == nil {
			_, _ = c.Delete(ctx, name, client.PutOptions{})
		} else {
			_, _ = c.Put(ctx, name, data, client.PutOptions{})
		}
		return len(proofs) > 0
	})
	return wire.Copy{Proof: <-proofs, Bytes: data}
}

func TestEveryAnswerThatRestsOnAnUnanchoredRevisionSaysSo(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n, ctx, tree, dir := labtest.Start(t, localnet.DefaultPlan(4, 1)), t.Context(), t.TempDir(), t.TempDir()
	owner := n.NewClient()
	n.Must(os.WriteFile(filepath.Join(tree, "page"), []byte("text"), 0o644), home.SetGenesis(dir, n.Genesis))
	n.Put("letter", []byte("saved"))
	for _, name := range []string{"albums/2020", "other"} {
		n.Eventually("a folder is added", func() bool {
			f, err := archive.New(owner, 0).Add(ctx, tree, name, archive.AddOptions{})
			return err == nil && f.Unlisted == nil
		})
	}
	late := []wire.Copy{strand(t, n, "letter", nil), strand(t, n, "albums/2020", nil), strand(t, n, "note", []byte("late"))}
	lateList := strand(t, n, ".lanternpost/folders", []byte("other"))

	// Every peer is in every cohort, so one restart ends all their terms.
	n.Peers()[0].Kill()
	n.Must(n.Peers()[0].Start())
	for _, c := range append(late, lateList) {
		for _, peer := range n.Peers() {
			n.Eventually("the term is closed", func() bool {
				head, err := testbed.Ask[*wire.Head](ctx, n.Bed, peer.Contact, &wire.Query{Block: c.Proof.Proposal.Block()})
				return err == nil && head.Horizon > c.Proof.Charter.Term
			})
		}
	}
	publish := func(copies ...wire.Copy) {
		for _, c := range copies {
			for _, peer := range n.Peers() {
				n.Eventually("a member takes the proof", func() bool {
					_, err := testbed.Ask[*wire.Ack](ctx, n.Bed, peer.Contact, &wire.Publish{Copy: c})
					return err == nil
				})
			}
		}
	}

	n.Stewards()[0].Kill() // so that no member gets the late stamp
	publish(late...)
	n.Eventually("a listing marks the block", func() bool {
		page, err := owner.List(ctx, client.ListOptions{Prefix: "note"})
		return err == nil && len(page.Entries) == 1 && page.Entries[0].Unanchored && page.Caveat.Unanchored
	})
	n.Must(n.Stewards()[0].Start())

	// The waits below are for the terms to open again.
	n.Eventually("Get says that the absence is unanchored", func() bool {
		_, err := owner.Get(ctx, "letter", client.GetOptions{})
		return errors.Is(err, client.ErrAbsent) && client.CaveatOf(err).Unanchored
	})
	reader := userOf(t, dir, "--collection", n.Owner.Key().String())
	prints := func(code int, want string, args ...string) {
		n.Eventually(strings.Join(args, " ")+" prints "+want, func() bool {
			cmd := reader.command(append(args, "--json")...)
			cmd.Args = slices.DeleteFunc(cmd.Args, func(arg string) bool { return arg == "--allow-unconfirmed" })
			out, _ := cmd.Output()
			return cmd.ProcessState.ExitCode() == code && strings.Contains(string(out), want)
		})
	}
	prints(3, `"unanchored":true`, "get", "letter", "-o", os.DevNull)
	prints(3, `"unanchored":true`, "restore", "albums/2020", t.TempDir())
	prints(9, `"fresh":false,"anchored":true,"unconfirmed":true`, "ls")
	prints(9, `"anchored":false`, "get", "note", "-o", os.DevNull)
	prints(4, "", "ls", "--blocks", "--prefix", "letter")

	handler := gateway.New(gateway.Config{
		Client: func(proof.Key) (*client.Client, error) { return owner, nil },
		Pages:  http.NotFoundHandler(), Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	})
	replies := func(status int, method, path string) (body string) {
		n.Eventually(method+" "+path+" is marked", func() bool {
			w, r := httptest.NewRecorder(), httptest.NewRequest(method, strings.Replace(path, "ID", n.Owner.Key().String(), 1), nil)
			if method == "PROPFIND" { // a GET with a Depth is taken for rclone
				r.Header.Set("Depth", "1")
			} else {
				plain := httptest.NewRecorder()
				if handler.ServeHTTP(plain, r); plain.Code != http.StatusServiceUnavailable {
					t.Errorf("%s gives %d to a caller that allows no caveat", path, plain.Code)
				}
				r.URL.RawQuery += "&allow-unconfirmed"
			}
			handler.ServeHTTP(w, r)
			body = w.Body.String()
			return w.Code == status && w.Header().Get("Lanternpost-Anchored") == "false" && w.Header().Get("Lanternpost-Undated") == "false"
		})
		return body
	}
	replies(http.StatusOK, "GET", "/v1/blocks/ID/note")
	replies(http.StatusOK, "GET", "/v1/blocks/ID/letter?log")
	replies(http.StatusNotFound, "GET", "/v1/blocks/ID/letter")
	replies(http.StatusNotFound, "GET", "/files/ID/albums/2020/page")
	replies(http.StatusOK, "GET", "/v1/folders/ID")
	replies(http.StatusOK, "GET", "/v1/names/ID?prefix=letter")
	replies(http.StatusServiceUnavailable, "PROPFIND", "/files/ID/")
	replies(http.StatusServiceUnavailable, "PROPFIND", "/files/ID/albums/2020/")
	if page := replies(http.StatusOK, "GET", "/files/ID/"); !strings.Contains(page, "unanchored") {
		t.Errorf("the list of folders has no notice: %s", page)
	}

	n.Eventually("the deleted folder is added again, which leaves only the list in doubt", func() bool {
		_, err := archive.New(owner, 0).Add(ctx, tree, "albums/2020", archive.AddOptions{})
		list, unlisted := archive.New(owner, 0).List(ctx, false)
		return err == nil && unlisted == nil && list.Caveat() == client.Caveat{}
	})
	publish(lateList)
	n.Eventually("an unanchored list of folders is marked", func() bool {
		list, err := archive.New(owner, 0).List(ctx, false)
		return err == nil && len(list.Doubted) == 0 && list.Caveat() == client.Caveat{Unanchored: true}
	})
}
