package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func ExampleClient_List() {
	home, stop := labtest.Home()
	defer stop()
	c, err := client.Open(home)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	for _, name := range []string{"maps/peru", "letters/1912", "maps/chile"} {
		if _, err := c.Put(ctx, name, []byte(name), client.PutOptions{}); err != nil {
			log.Fatal(err)
		}
	}
	for o, more := (client.ListOptions{Prefix: "maps/"}), true; more; {
		page, err := c.List(ctx, o)
		if err != nil { // which may be a client.Caveat, with the page beside it
			log.Fatal(err)
		}
		for _, e := range page.Entries {
			fmt.Println(e.Name, e.Size)
		}
		o.After, more = page.Next, page.Next != ""
	}
	// Output:
	// maps/chile 10
	// maps/peru 9
}

// A meddler passes on what a function makes of each list of names.
type meddler struct {
	rpc.Caller
	edit *atomic.Pointer[meddling]
}

type meddling func(from proof.Key, request *wire.ListNames, list *wire.Names)

func (m meddler) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	m.Caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		if list, ok := reply.(*wire.Names); ok && m.edit.Load() != nil {
			(*m.edit.Load())(to.ID, request.(*wire.ListNames), list)
		}
		done(reply, err)
	})
}

func listAll(ctx context.Context, c *client.Client, o client.ListOptions) (entries []client.Entry, err error) {
	for {
		page, err := c.List(ctx, o)
		if page != nil {
			entries = append(entries, page.Entries...)
		}
		if err != nil || page.Next == "" {
			return entries, err
		} else if len(page.Entries) != o.Limit {
			return nil, fmt.Errorf("a page of %d, and more to come", len(page.Entries))
		}
		o.After = page.Next
	}
}

func TestAListingHasAllThatWasSavedOrSaysThatItMayNot(t *testing.T) {
	slow.EvenIfShort(t)
	n, ctx := labtest.Start(t, localnet.DefaultPlan(10, 1)), t.Context()
	var edit atomic.Pointer[meddling]
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return meddler{c, &edit} }})
	n.Must(err)
	defer network.Close()
	reader := network.Client(proof.Secret{}, nil).In(n.Owner.Key())

	want := make([]client.Entry, 120)
	var writers sync.WaitGroup
	for w := range 4 {
		writers.Go(func() {
			for i := w; i < len(want); i += 4 {
				name := fmt.Sprintf("box %d/page %03d", i/40, i)
				want[i] = client.Entry{Name: name, Revision: n.Put(name, make([]byte, i)).Revision, Size: i}
				if page, err := reader.List(ctx, client.ListOptions{Prefix: name}); page == nil || err == nil && !slices.Equal(page.Entries, want[i:i+1]) {
					t.Errorf("just after %v was saved: %+v, %v", want[i], page, err)
				}
			}
		})
	}
	writers.Wait()
	owner := n.NewClient()
	for _, e := range want[40:100] {
		n.Eventually("it is deleted", func() bool {
			_, err := owner.Delete(ctx, e.Name, client.PutOptions{})
			return err == nil
		})
	}
	want = slices.Delete(want, 40, 100)
	expect := func(what string, o client.ListOptions, want []client.Entry) {
		t.Helper()
		n.Eventually(what+" is confirmed", func() bool {
			got, err := listAll(ctx, reader, o)
			if err == nil && !slices.Equal(got, want) {
				t.Fatalf("%s: got %v, want %v", what, got, want)
			}
			return err == nil
		})
	}
	expect("one page", client.ListOptions{}, want)
	expect("short pages", client.ListOptions{Limit: 3}, want)
	expect("a prefix", client.ListOptions{Prefix: "box 2/", Limit: 20}, want[40:])
	expect("a prefix that is all deleted", client.ListOptions{Prefix: "box 1/", Limit: 1}, nil)
	for _, o := range []client.ListOptions{{Limit: -1}, {Prefix: strings.Repeat("x", 513)}, {After: strings.Repeat("x", 514)}} {
		if _, err := reader.List(ctx, o); !errors.Is(err, client.ErrBadInput) {
			t.Errorf("%.40v gives %v", o, err)
		}
	}

	members := n.Members(want[0].Name)
	edit.Store(new(meddling(func(from proof.Key, _ *wire.ListNames, list *wire.Names) {
		for i := range list.Blocks {
			if b := &list.Blocks[i]; from == members[0].ID || from == members[1].ID {
				b.Deleted, b.Revision.Seq = !b.Deleted, b.Revision.Seq+1
			}
		}
	})))
	expect("a list with two liars", client.ListOptions{Limit: 25}, want)

	edit.Store(new(meddling(func(_ proof.Key, request *wire.ListNames, list *wire.Names) {
		if request.Cohort.Contains(n.Block(want[0].Name)) {
			*list = wire.Names{Standing: wire.Standing{Term: 1 << 40}}
		}
	})))
	if got, err := listAll(ctx, reader, client.ListOptions{}); !errors.Is(err, client.Caveat{Unconfirmed: true}) || len(got) == 0 || got[0] == want[0] {
		t.Errorf("without one cohort: %v, %v", got, err)
	}

	// Those in the other half of the ids have nothing to do with that cohort.
	within := client.ListOptions{Limit: 4}
	elsewhere := slices.DeleteFunc(slices.Clone(want[:30]), func(e client.Entry) bool { return n.Block(want[0].Name).Prefix(1).Contains(n.Block(e.Name)) })
	for _, e := range elsewhere {
		within.Within = append(within.Within, n.Block(e.Name).Prefix(64))
	}
	expect("some spans", within, elsewhere)

	edit.Store(nil)
	members[0].Kill()
	members[1].Kill()
	expect("a list with two dead", client.ListOptions{Limit: 25}, want)
	for _, node := range n.Peers() { // four are left, so that nobody can take the place of the dead
		if !slices.Contains(members[3:], node) {
			node.Kill()
		}
	}
	if got, err := listAll(ctx, reader, client.ListOptions{}); !errors.Is(err, client.Caveat{Unconfirmed: true}) || len(got) == 0 {
		t.Errorf("with four peers left: %v, %v", got, err)
	}
}
