// Package cli is the lanternpost command line.
//
// Each command is a struct whose tags are its grammar and its help, with a Run
// method. Results go to stdout, and everything else to stderr.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/release"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

type grammar struct {
	globals
	Version kong.VersionFlag `help:"Show the version."`

	Demo demoCommand `cmd:"" daemon:"" group:"Try it" ignores:"home,genesis,collection" help:"Store a file, destroy six of its seven copies, and watch it come back."`
	Up   upCommand   `cmd:"" daemon:"" group:"Try it" ignores:"home,collection" help:"Run a whole network on this machine."`

	Put    putCommand    `cmd:"" group:"Blocks" help:"Save a block of up to 1 MiB."`
	Get    getCommand    `cmd:"" group:"Blocks" help:"Read a block."`
	Log    logCommand    `cmd:"" group:"Blocks" help:"List a block's revisions, newest first."`
	Verify verifyCommand `cmd:"" group:"Blocks" help:"Check a proof or a folder's receipt, offline."`
	Delete deleteCommand `cmd:"" group:"Blocks" help:"Mark a block or folder as deleted. Its history stays for the retention, and until gc."`
	Prune  pruneCommand  `cmd:"" group:"Blocks" help:"Hide the older revisions of a block or folder, for gc to erase after the retention."`

	ResetFloors resetFloorsCommand `cmd:"" group:"Blocks" ignores:"collection" help:"Forget which revisions this home has seen, after its floors were lost or damaged."`

	Add     addCommand         `cmd:"" group:"Files and folders" help:"Store a folder or a file of any size."`
	Ls      lsCommand          `cmd:"" group:"Files and folders" help:"List what was added, what is in one folder, or all blocks."`
	Find    findCommand        `cmd:"" group:"Files and folders" help:"Find files by name, in one folder or in all."`
	Cat     catCommand         `cmd:"" group:"Files and folders" help:"Read one file of a folder."`
	Diff    diffCommand        `cmd:"" group:"Files and folders" help:"List what has changed between two revisions of a folder."`
	Restore restoreCommand     `cmd:"" group:"Files and folders" help:"Bring a folder back."`
	Receipt receiptCommand     `cmd:"" group:"Files and folders" help:"Export a folder's receipt, for verify."`
	Room    readingRoomCommand `cmd:"" group:"Files and folders" name:"reading-room" help:"Write one HTML file that checks any gateway, or a receipt, in a browser."`

	Usage  usageCommand  `cmd:"" group:"Space" help:"Show how much of its quota a collection has used."`
	Orders ordersCommand `cmd:"" group:"Space" help:"List the deletes and prunes that wait out their retention."`
	Cancel cancelCommand `cmd:"" group:"Space" help:"Take back a delete or a prune that is waiting."`
	GC     gcCommand     `cmd:"" group:"Space" name:"gc" help:"Give back the space of what is deleted, pruned or abandoned, once its retention has passed."`
	Erase  eraseCommand  `cmd:"" group:"Space" help:"With the recovery key, carry out a delete or a prune at once."`

	Check    checkCommand    `cmd:"" group:"Health" help:"Have every holder prove that it has a folder, a block or the whole collection, and mend what is lost."`
	Where    whereCommand    `cmd:"" group:"Health" help:"Show who holds a block or all of a folder, and why any seat does not."`
	Findings findingsCommand `cmd:"" group:"Health" help:"List what has gone wrong, across the network."`
	Status   statusCommand   `cmd:"" group:"Health" help:"Say whether the network is ok, degraded or damaged, and why."`

	Peers       peersCommand       `cmd:"" group:"Health" ignores:"collection" help:"List the peers: their capacity and its use, operator, address and release, and who is silent."`
	Collections collectionsCommand `cmd:"" group:"Health" ignores:"collection" help:"List the registered collections, with their quotas and what they use."`

	Register registerCommand `cmd:"" group:"Collections" help:"Register this home's collection, or raise its quota, by invitation."`
	Grant    grantCommand    `cmd:"" group:"Collections" help:"Let another key write to this home's collection."`
	Accept   acceptCommand   `cmd:"" group:"Collections" help:"Keep a grant, to write to its collection with --collection."`
	Export   exportCommand   `cmd:"" group:"Collections" help:"Copy a collection, with all its revisions and proofs, to a local folder."`
	Import   importCommand   `cmd:"" group:"Collections" help:"Write an exported collection into this network."`
	Move     moveCommand     `cmd:"" group:"Collections" help:"Bring a collection over from another network, which may have lost its stewards, and freeze it there."`
	Freeze   freezeCommand   `cmd:"" group:"Collections" help:"End all writes to the home's collection in this network, or allow them again. It needs no stewards."`
	Revoke   revokeCommand   `cmd:"" group:"Collections" help:"Stop a writer. What it has written stays."`
	Writers  writersCommand  `cmd:"" group:"Collections" help:"List the keys that may write to a collection."`
	Recovery recoveryCommand `cmd:"" group:"Collections" help:"Show or add a recovery key, or use it to replace the owner's key."`

	AcceptGaps acceptGapsCommand `cmd:"" group:"Collections" help:"After a write-off, accept what is left of the collection, so that listings of its blocks are whole again."`

	Key    keyCommand     `cmd:"" group:"Forming a network" ignores:"collection" help:"Show a home's id, making its key if it has none."`
	Found  genesisCommand `cmd:"" group:"Forming a network" ignores:"genesis,collection" name:"genesis" help:"Write the genesis file of a new network."`
	Reseed reseedCommand  `cmd:"" group:"Forming a network" ignores:"collection" help:"Write the genesis again, with peers that answer now as its seeds."`
	Invite inviteCommand  `cmd:"" group:"Forming a network" ignores:"collection" help:"Make an invitation."`
	Join   joinCommand    `cmd:"" daemon:"" group:"Forming a network" ignores:"collection" help:"Join a network by invitation, and run as its peer."`
	Leave  leaveCommand   `cmd:"" group:"Forming a network" ignores:"genesis,collection" help:"Have a running peer hand its data over and stop."`

	Stewards     stewardsCommand     `cmd:"" group:"Governing a network" ignores:"collection" help:"List the stewards who serve now."`
	Motions      motionsCommand      `cmd:"" group:"Governing a network" ignores:"collection" help:"List what the stewards are voting on."`
	Nominate     nominateCommand     `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote for another set of stewards."`
	Evict        evictCommand        `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote to evict a peer."`
	Pardon       pardonCommand       `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote to let an evicted peer hold seats again."`
	WriteOff     writeOffCommand     `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote to stop waiting for members that will not come back."`
	Acknowledge  acknowledgeCommand  `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote to accept the losses so far, so that status can show new ones."`
	SetQuota     setQuotaCommand     `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote to give a quota to a collection that has none."`
	AcceptClocks acceptClocksCommand `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote to let invitations expire by the stewards' clocks again, after those have been put back."`
	RaiseLevel   raiseLevelCommand   `cmd:"" group:"Governing a network" ignores:"collection" help:"As a steward, vote to put a newer release's rules in force."`
	Inviters     invitersCommand     `cmd:"" group:"Governing a network" ignores:"collection" help:"List who may invite, or vote to change that."`
	Invitations  invitationsCommand  `cmd:"" group:"Governing a network" ignores:"collection" help:"List invitations, or cancel one."`

	Peer    peerCommand          `cmd:"" daemon:"" group:"Daemons" ignores:"collection" help:"Hold blocks."`
	Steward stewardCommand       `cmd:"" daemon:"" group:"Daemons" ignores:"collection" help:"Keep the ledger of membership."`
	Gateway publicGatewayCommand `cmd:"" daemon:"" group:"Daemons" help:"Serve blocks and folders over HTTP."`

	Completion completionCommand `cmd:"" group:"Shell" ignores:"home,genesis,collection" help:"Print a script that completes commands and flags."`
	Complete   completeCommand   `cmd:"" hidden:""`
}

const description = `A peer-to-peer block store in which every copy carries its proof.

Exit codes: 0 done, 1 other error, 2 usage or bad input, 3 absent, 4 refused, 5 conflict, 6 outcome unknown, 7 invalid proof or bytes, 8 check found something lost, 9 delivered with a caveat (unconfirmed, a gap, forked or unanchored), 10 orders --exit-code found that something waits.`

// Main runs the command in os.Args and returns its exit code.
func Main() int {
	// By default Go ends a crash with 2, which would pass for bad input: nothing written, and not worth a restart.
	debug.SetTraceback("crash")
	var g grammar
	parser := newParser(&g,
		kong.Name("lanternpost"), kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true}),
		kong.BindToProvider(interruptible))
	if len(os.Args) == 1 {
		parser.Stdout, parser.Exit = os.Stderr, func(int) {}
		parser.Parse([]string{"--help"})
		return exitUsage
	}
	command, err := parser.Parse(os.Args[1:])
	if err != nil {
		warn("%v; try --help", err)
		return exitUsage
	}
	for _, flag := range ignoredFlags(command) {
		warn("--%s has no effect on this command", flag)
	}
	if err := g.checkPaths(command); err != nil {
		warn("%v", err)
		return exitUsage
	}
	if err := runCommand(command, &g.globals); err != nil {
		warn("%v", err)
		g.printMarks(err)
		return exitCode(err)
	}
	return 0
}

// runCommand runs a command and syncs its result. A daemon's stdout is only a log, so it is not synced:
// if that failed, a supervisor would restart a peer that has left.
func runCommand(command *kong.Context, g *globals) error {
	if command.Selected().Tag.Has("daemon") {
		_ = command.BindToProvider(func() context.Context { return interruptibleWithin(daemonStopTime) }) // only another signature could fail
		return command.Run(g)
	}
	err := command.Run(g)
	if err == nil || exitCode(err) == exitCaveat {
		return cmp.Or(syncIfFile(os.Stdout), err)
	}
	return err
}

// ignoredFlags returns the global flags that were typed, and that the command's "ignores" tag
// lists. They are no error, since a script may give the same ones to every command.
func ignoredFlags(command *kong.Context) (flags []string) {
	var listed []string
	for _, step := range command.Path {
		if step.Command != nil {
			listed = append(listed, strings.Split(step.Command.Tag.Get("ignores"), ",")...)
		}
	}
	for _, step := range command.Path {
		if step.Flag != nil && slices.Contains(listed, step.Flag.Name) {
			flags = append(flags, step.Flag.Name)
		}
	}
	return flags
}

const (
	// stopTime is how long a command has to end once it is told to, which it cannot do while its output is blocked.
	stopTime = client.DefaultTimeout
	// daemonStopTime is the same for a node, which first hands its seats over. It is below the 90 s that systemd allows.
	daemonStopTime = time.Minute
)

// interruptible returns the context of a command, which ends at SIGINT or SIGTERM.
func interruptible() context.Context { return interruptibleWithin(stopTime) }

// interruptibleWithin is interruptible with the time after which the signal ends the process, with the code that a shell gives for it.
// A second Ctrl-C ends it at once. A later SIGTERM does not, because
// the nodes of a local network get one from up just after the terminal's SIGINT.
func interruptibleWithin(grace time.Duration) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT)
	system.Stop.Notify(signals)
	go func() {
		got := <-signals
		signal.Reset(syscall.SIGINT)
		cancel()
		time.Sleep(grace)
		os.Exit(128 + int(got.(syscall.Signal)))
	}()
	return ctx
}

func version() string {
	return fmt.Sprintf("lanternpost %s, built with %s; supports levels %d to %d", release.Name(), runtime.Version(), record.Level4, record.NewestLevel)
}

const (
	exitOther = iota + 1
	exitUsage
	exitAbsent
	exitRefused
	exitConflict
	exitUnknown
	exitInvalid
	exitLost
	exitCaveat
	exitWaiting
)

// exitCodes is searched in order, because one error may wrap several. An
// unknown outcome comes first: whatever caused it, the write may have happened.
var exitCodes = []struct {
	code   int
	errors []error
}{
	{exitUnknown, []error{client.ErrUnknown}},
	{exitLost, []error{errLost}},
	{exitWaiting, []error{errOrdersWait}},
	{exitConflict, []error{client.ErrConflict}},
	{exitUsage, []error{client.ErrBadInput, client.ErrForbidden}},
	{exitRefused, []error{client.ErrRefused, floors.ErrLocked}},
	{exitAbsent, []error{client.ErrAbsent}},
	{exitUsage, []error{proof.ErrGenesis, home.ErrDamaged, home.ErrNoGenesis, home.ErrOtherNetwork, floors.ErrDamaged}},
	{exitInvalid, []error{proof.ErrInvalid, proof.ErrContent, archive.ErrMismatch}},
	{exitUsage, []error{archive.ErrFormat, record.ErrInvitation, wire.ErrForbidden, fs.ErrNotExist, syscall.EISDIR, syscall.ENOTDIR}},
}

func exitCode(err error) int {
	for _, class := range exitCodes {
		for _, target := range class.errors {
			if errors.Is(err, target) {
				return class.code
			}
		}
	}
	if _, ok := errors.AsType[client.Caveat](err); ok {
		return exitCaveat
	}
	return exitOther
}

func badInput(format string, args ...any) error {
	return fmt.Errorf("%w: %w", client.ErrBadInput, fmt.Errorf(format, args...))
}
