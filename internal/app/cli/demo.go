package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

const (
	// There are just enough peers for one cohort, so each holds the file.
	demoPeers, demoStewards = 7, 4

	demoName = "letter"
	demoText = "If you are reading this, one lantern stayed lit.\n"
)

type demoCommand struct {
	File string `arg:"" path:"in" optional:"" help:"A file of up to 1 MiB to use, instead of a short letter."`
}

// A demo tells the lone holder's story with real processes, in a folder that it removes.
type demo struct {
	network *localnet.Network
	writer  *client.Client
	content []byte
	saved   *client.Block
	began   time.Time
	report  demoReport
	quiet   bool
}

type demoReport struct {
	Revision   proof.Revision `json:"revision"`
	LoneHolder proof.Key      `json:"lone_holder"`
	Destroyed  int            `json:"copies_destroyed"`
	Holders    int            `json:"holders_at_the_end"`
}

func (cmd *demoCommand) Run(ctx context.Context, g *globals) (err error) {
	d := &demo{content: []byte(demoText), began: time.Now(), quiet: g.JSON}
	if cmd.File != "" {
		if d.content, err = readAtMost(cmd.File, proof.MaxBlockBytes); err != nil {
			return err
		}
		if len(d.content) > proof.MaxBlockBytes {
			return client.ErrTooLarge
		}
	}
	dir, err := os.MkdirTemp("", "lanternpost-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	plan := localnet.DefaultPlan(demoPeers, demoStewards)
	plan.SeatsPerPeer = 1
	if d.network, err = localnet.Open(dir, plan); err != nil {
		return err
	}
	defer d.network.Close()
	if d.writer, err = client.Open(d.network.Home()); err != nil {
		return err
	}
	defer d.writer.Close()

	ctx, cancel := context.WithTimeout(ctx, 2*startPatience)
	defer cancel()
	for _, scene := range []func(context.Context) error{d.start, d.store, d.destroy, d.revive, d.settle} {
		if err := scene(ctx); err != nil {
			return fmt.Errorf("demo: %w", err)
		}
	}
	return g.print(d.report, "\nOne honest holder was enough, because a copy is judged by its proof and not by a vote.\n"+
		`The demo has cleaned up after itself. For a network that stays, try "lanternpost up".`)
}

func (d *demo) start(ctx context.Context) error {
	d.scene("Starting %d stewards and %d peers, each a process on this machine.", demoStewards, demoPeers)
	if err := startNodes(d.network, d.network.Nodes); err != nil {
		return err
	}
	return awaitWrites(ctx, d.network, d.writer)
}

func (d *demo) store(ctx context.Context) error {
	d.scene("Storing a file of %v.", size(len(d.content)))
	err := insist(ctx, func(ctx context.Context) (err error) {
		d.saved, err = d.writer.Put(ctx, demoName, d.content, client.PutOptions{})
		return err
	})
	if err != nil {
		return err
	}
	d.report.Revision = d.saved.Revision
	d.say("Saved as revision %v, with a proof that %d members signed.", d.saved.Revision, len(d.saved.Proof.Votes.Signatures))
	return d.awaitHolders(ctx, demoPeers)
}

func (d *demo) victims() []*localnet.Node { return d.network.All(localnet.Peer)[1:] }

func (d *demo) destroy(ctx context.Context) error {
	d.scene("Killing six of the seven peers, and erasing their disks.")
	d.report.LoneHolder = d.network.All(localnet.Peer)[0].ID
	for _, node := range d.victims() {
		node.Process.Kill()
		<-node.Process.Exited()
		if err := os.RemoveAll(home.StorePath(node.Dir)); err != nil {
			return err
		}
		d.report.Destroyed++
	}
	if err := d.awaitHolders(ctx, 1); err != nil {
		return err
	}
	d.scene("A stranger, who has only the genesis file, asks for the file.")
	return d.read(ctx, client.GetOptions{})
}

func (d *demo) revive(ctx context.Context) error {
	d.scene("The six come back empty: six to one that the file never existed. Nobody reads it; repair is on its own.")
	if err := startNodes(d.network, d.victims()); err != nil {
		return err
	}
	return d.awaitHolders(ctx, demoPeers)
}

func (d *demo) settle(ctx context.Context) error {
	d.scene("Nothing is patched over: the network reports the loss, since the six might have held something newer.")
	err := insist(ctx, func(ctx context.Context) error {
		got, err := d.writer.AllowCaveats().Get(ctx, demoName, client.GetOptions{NoBytes: true})
		if err == nil && !got.Gap {
			return errors.New("the ledger has not yet opened a term without the six disks")
		}
		return err
	})
	if err != nil {
		return err
	}
	found, err := d.writer.Network().Findings(ctx)
	if err != nil {
		return err
	}
	for _, f := range found.List {
		if f.Ledger {
			d.say("On the ledger, %s: %s.", f.Kind, f.Detail)
		}
	}
	d.scene("Readers are told of that gap until the owner, who knows that this is the newest, writes it again.")
	err = insist(ctx, func(ctx context.Context) error {
		_, err := d.writer.Put(ctx, demoName, d.content, client.PutOptions{})
		return err
	})
	if err != nil {
		return err
	}
	return d.read(ctx, client.GetOptions{Strict: true})
}

// awaitHolders draws the cohort each time that it changes, until so many members prove that they hold the file.
func (d *demo) awaitHolders(ctx context.Context, want int) error {
	var last string
	return insist(ctx, func(ctx context.Context) error {
		w, err := d.writer.Where(ctx, demoName)
		if err != nil {
			return err
		}
		var lamps []string
		for _, node := range d.network.All(localnet.Peer) {
			lamp := "○"
			if slices.Contains(w.Holders, node.ID) {
				lamp = "●"
			}
			lamps = append(lamps, lamp)
		}
		if row := strings.Join(lamps, " "); row != last {
			last = row
			d.say("%s   held by %d of %d", row, len(w.Holders), demoPeers)
		}
		d.report.Holders = len(w.Holders)
		if len(w.Holders) != want {
			return fmt.Errorf("%d members hold the file, not %d", len(w.Holders), want)
		}
		return nil
	})
}

// read uses a new reader, who has no floor and no route to go by.
func (d *demo) read(ctx context.Context, o client.GetOptions) error {
	network, err := client.Dial(client.Config{Genesis: d.network.Genesis})
	if err != nil {
		return err
	}
	defer network.Close()
	var got *client.Block
	err = insist(ctx, func(ctx context.Context) (err error) {
		got, err = network.Client(proof.Secret{}, nil).In(d.writer.Collection()).AllowCaveats().Get(ctx, demoName, o)
		return err
	})
	switch {
	case err != nil:
		return err
	case !bytes.Equal(got.Data, d.content):
		return errors.New("the file came back changed")
	case got.Fresh:
		d.say("A new reader gets it byte for byte, and the cohort confirms that it is the newest.")
	default:
		d.say("It gets it byte for byte, checks the proof, and is warned that too few can confirm that it is the newest.")
	}
	return nil
}

func (d *demo) scene(format string, args ...any) {
	if !d.quiet {
		fmt.Printf("\n%3.0f s  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

func (d *demo) say(format string, args ...any) {
	if !d.quiet {
		fmt.Printf("         "+format+"\n", args...)
	}
}
