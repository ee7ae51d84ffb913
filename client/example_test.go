package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/labtest"
)

func Example() {
	home, stop := labtest.Home() // such as ~/.lanternpost/local/home, after "lanternpost up"
	defer stop()

	c, err := client.Open(home)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	draft, err := c.Put(ctx, "letter", []byte("first draft"), client.PutOptions{})
	if err != nil {
		log.Fatal(err)
	}

	// Of two writes that follow the same revision, only one takes effect.
	for _, text := range []string{"fair copy", "rival copy"} {
		_, err := c.Put(ctx, "letter", []byte(text), client.PutOptions{IfRevision: draft.Revision})
		fmt.Printf("%s: saved %t, conflict %t\n", text, err == nil, errors.Is(err, client.ErrConflict))
	}

	for _, o := range []client.GetOptions{{Strict: true}, {Revision: draft.Revision}} {
		block, err := c.Get(ctx, "letter", o)
		if err != nil { // which may be a client.Caveat, with the block beside it
			log.Fatal(err)
		}
		fmt.Printf("read %s\n", block.Data)
	}
	// Output:
	// fair copy: saved true, conflict false
	// rival copy: saved false, conflict true
	// read fair copy
	// read first draft
}

func ExampleClient_Watch() {
	c, err := client.Open(os.Getenv("LANTERNPOST_HOME"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for change, err := range c.Watch(context.Background(), "wiki/") {
		if _, late := errors.AsType[client.Caveat](err); late {
			log.Print(err) // some changes may come late
		} else if err != nil {
			log.Fatal(err)
		} else {
			fmt.Println(change.Name, change.Revision, change.Deleted)
		}
	}
}
