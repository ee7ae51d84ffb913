package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"sync/atomic"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/dashboard"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

type peerFlags struct {
	nodeFlags
	// MaxDisk keeps the store from taking the whole disk, and the ledger deals out seats by it. The gain was not measured. No
	// reason for having no limit by default is recorded; at its limit a peer takes no more bytes, and hands over seats. Give it
	// when the disk has other uses. Handovers and orders to prune can each take the store 64 MiB past it. See journal/recovery.md,
	// journal/seating.md and journal/bugs/repair-15.md.
	MaxDisk *size `placeholder:"SIZE" help:"The most to store, such as 50GB, or 0 for whatever fits. The peer remembers it for later starts."`
	// MaxBandwidth caps what the peer sends, for reads, repair, votes and relaying. The gain to a household was not measured. It is
	// off because the peer otherwise follows the uplink that it measures, and under a limit readers are sent elsewhere and repair
	// slows. Give it when the peer may have only a part of the line. See journal/volunteers.md.
	MaxBandwidth *bandwidth `placeholder:"SIZE" help:"The most to send in a second, such as 2MB, or 0 for no limit. The peer remembers it too."`
	// NoPortMapping keeps a hidden peer from asking the router anything: with it, the router saw no packet of UPnP or NAT-PMP. It
	// is off because a peer that stays hidden gets no datagrams, so cold reads of it are slow, and by UPnP one was reachable
	// directly after 5 to 14 s. Give it where a program may not open ports in the router. See journal/nat.md.
	NoPortMapping *bool `help:"If others cannot reach the peer, do not ask the router to forward a port to it (UPnP or NAT-PMP)."`

	madeGood []string // the damage that was found in the settings
}

// limits returns those of the peer's last start, as the flags change them, and keeps them for the next.
func (f *peerFlags) limits(dir string) (home.Limits, error) {
	kept, err := home.PeerLimits(dir)
	if err = f.noteMadeGood(err); err != nil && (f.MaxDisk == nil || f.MaxBandwidth == nil) {
		return kept, err
	}
	l := kept
	if f.MaxDisk != nil {
		l.DiskBytes = int64(*f.MaxDisk)
	}
	if f.MaxBandwidth != nil {
		l.BytesPerSecond = int64(*f.MaxBandwidth)
	}
	if failure := home.SetPeerLimits(dir, l); l != kept { // with the same limits, a peer on a full disk must start
		return l, failure
	}
	return l, nil
}

// noteMadeGood keeps for the peer's report an error that came with usable settings, and returns any other.
func (f *peerFlags) noteMadeGood(err error) error {
	if !errors.Is(err, home.ErrMadeGood) {
		return err
	}
	f.madeGood = append(f.madeGood, err.Error())
	return nil
}

// Below these a peer could not keep up with its own seats.
const minDisk, minBandwidth size = 16e6, 100e3

func (f *peerFlags) Validate() error {
	below := func(given *size, least size) bool { return given != nil && *given != 0 && *given < least }
	if below(f.MaxDisk, minDisk) || below((*size)(f.MaxBandwidth), minBandwidth) {
		return errors.New("a peer needs a --max-disk of at least 16MB, and a --max-bandwidth of at least 100kB")
	}
	return nil
}

type peerCommand struct {
	Invitation string `env:"LANTERNPOST_INVITATION" help:"From \"lanternpost invite peer\". Only a peer's first start needs it."`
	peerFlags
}

// Help is shown by --help.
func (*peerFlags) Help() string {
	return "A peer's home is ~/.lanternpost/peer, unless --home names another. It remembers each flag until it is given another value. " +
		"To go back to a default, give a flag an empty value, as in --metrics=, or give --no-port-mapping=false."
}

func (cmd *peerCommand) Run(ctx context.Context, g *globals) error {
	return cmd.serve(ctx, g, cmd.Invitation)
}

type joinCommand struct {
	Invitation string `arg:"" help:"From \"lanternpost invite peer\", or a file that has it."`
	peerFlags
}

func (cmd *joinCommand) Run(ctx context.Context, g *globals) error {
	return cmd.serve(ctx, g, cmd.Invitation)
}

func (f *peerFlags) serve(ctx context.Context, g *globals, invitation string) (err error) {
	if err := g.defaultToPeersHome(); err != nil {
		return err
	}
	if invitation != "" {
		if invitation, err = g.takeInvitation(invitation, record.ForPeers); err != nil {
			return err
		}
	} else if _, err := home.Genesis(g.Home); g.Genesis == "" && errors.Is(err, home.ErrNoGenesis) {
		return fmt.Errorf(`%w; run "lanternpost join INVITATION" first, or name the peer's folder with --home`, err)
	}
	// Before the home is locked, for from then on the signal may come.
	leave := make(chan os.Signal, 1)
	system.Leave.Notify(leave)
	defer outlastLeave(ctx, g)
	return f.run(ctx, g, f.reach, func(n node) (err error) {
		// Docker starts a container again even after a success, and nobody is there when a leave ends.
		if _, err := os.Stat(home.LeftPath(n.dir)); err == nil {
			n.log.Warn("this peer has left, and stays stopped; to join again, delete the file", "file", home.LeftPath(n.dir))
			return nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if kept := home.Invitation(n.dir); invitation == "" {
			invitation = kept // the peer may have been stopped before it was admitted
		} else if invitation != kept {
			_ = home.SetInvitation(n.dir, invitation) // a peer on a full disk must start all the same
		}
		if err := removeIfThere(home.UnaccountedPath(n.dir)); err != nil {
			return err
		}
		if _, err := os.Stat(home.LeavingPath(n.dir)); err == nil {
			n.log.Warn("this peer was told to leave, and goes on leaving; to stay, stop it and delete the file", "file", home.LeavingPath(n.dir))
			goOnLeaving(leave)
		}
		limits, err := f.limits(n.dir)
		if err != nil {
			return err
		}
		n.log.Info("limits, where 0 is none", "max_disk", size(limits.DiskBytes), "max_bandwidth", size(limits.BytesPerSecond))
		var page atomic.Pointer[http.Handler] // the dashboard of the latest start
		return peer.Serve(ctx, peer.Config{
			Dir: n.dir, Genesis: n.genesis, Listen: n.listen, Announce: n.announce, MapPort: !n.reach.NoPortMapping, Invitation: invitation,
			MaxDiskBytes: limits.DiskBytes, MaxBytesPerSecond: limits.BytesPerSecond, Log: n.log, Metrics: n.metrics, Damage: f.madeGood,
		}, func(p *peer.Peer) error {
			// Only now, so that an address which does not work is not kept. A peer on a full disk must start all the same.
			if err := home.SetPeerReach(n.dir, n.reach); err != nil {
				n.log.Warn("could not keep the flags for the next start, so give them again then", "err", err)
			}
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			if n.web != nil {
				reader, err := client.Dial(client.Config{Genesis: p.Genesis()}) // the dashboard looks at the network as any reader would
				if err != nil {
					stop()
					_ = p.Run(ctx) // which only closes it
					return err
				}
				defer reader.Close()
				var latest http.Handler = dashboard.New(ctx, dashboard.Config{Client: reader.Client(proof.Secret{}, nil), Peer: p.Usage, Timeout: g.timeout()})
				if page.Swap(&latest) == nil {
					n.web.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) { (*page.Load()).ServeHTTP(w, r) })
				}
			}
			go forgetInvitation(ctx, p, n.dir)
			return runPeer(ctx, p, n.dir, leave)
		})
	})
}

// forgetInvitation deletes the kept invitation once it has served, since it may admit others too.
func forgetInvitation(ctx context.Context, p *peer.Peer, dir string) {
	for !p.Admitted() {
		if pause(ctx, pollInterval) != nil {
			return
		}
	}
	_ = os.Remove(home.InvitationPath(dir)) // usually there is none
}

// defaultToPeersHome gives a peer a home of its own, if none was named.
func (g *globals) defaultToPeersHome() (err error) {
	if g.Home == "" {
		g.Home, err = userDir("peer")
	}
	return err
}

// runPeer runs p until it ends or, once it is told to leave, until it has handed its data over.
func runPeer(ctx context.Context, p *peer.Peer, dir string, leave chan os.Signal) error {
	home.ReserveLeft(dir)
	running, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() {
		ended <- p.Run(running)
		stop()
	}()
	if !awaitLeave(running, dir, leave) {
		return <-ended
	}
	err := p.Leave(running)
	switch {
	case err == nil:
		err = noteLeft(running, dir)
	case errors.Is(err, peer.ErrUnaccounted):
		err = errors.Join(err, noteUnaccounted(running, dir, []byte(err.Error())), removeIfThere(home.LeavingPath(dir)))
	}
	stop()
	switch runErr := <-ended; {
	case errors.Is(runErr, peer.ErrStartAnew) && errors.Is(err, context.Canceled):
		goOnLeaving(leave)
		return runErr
	case runErr == nil || errors.Is(runErr, context.Canceled) || errors.Is(runErr, peer.ErrStartAnew):
	case err == nil: // a supervisor would restart a peer that failed, and it would join again
		warn("the peer has left, but did not stop cleanly: %v", runErr)
	default:
		err = errors.Join(err, runErr)
	}
	return err
}
