# Packages, Windows, and invitations that carry the genesis

## The problem

A volunteer had to install Go, build the program, and get two things from the founder: an invitation and a genesis file. On Windows even the client did not compile.

## The packaging tool

| option | verdict |
|---|---|
| nfpm and a script | Smaller, but archives, versions and checksums would be ours to keep reproducible. |
| **GoReleaser, by `go run` at a fixed version** | Chosen. It adds nothing to `go.mod`. |
| Its images, through Docker or ko | Not taken: one needs a daemon, and the other a base image. A short program on go-containerregistry writes them, in a module of its own. |

Two clones of one tag, with different paths, umasks and time zones, gave the same 15 checksums. The second had an empty build cache. That took fixed owners, modes and times for every file, and a fixed build host in the rpm.

## Invitations

| option | verdict |
|---|---|
| The network's id and a few addresses, from which to fetch the genesis | Not built. It needs a new message, and fails before the stewards run, which is when founders invite. We estimated 500 characters. |
| **The genesis itself, deflated with a dictionary, and three seeds** | Chosen. It took 712 characters with one steward. |

Every change of stewards is enclosed too, or a newcomer would trust retired keys. So invitations grow, and `join` also takes a file.

## Windows

`internal/base/system` has what differs. A lock there forbids reading, so ours is on a byte far past the end of the file. A folder is synced through a second handle that may write. Named events stand in for signals.
The first draft of `add` compared a file's times, as on macOS. But Windows need not move those while a writer has the file open, so `add` now opens it in a way that excludes writers.

Wine cannot run the released program beyond `--version`. Go's `net` sets `SIO_UDP_NETRESET` on every UDP socket, which Wine 8 and 10 refuse. We tested a build whose only difference is that it ignores that error, by `go build -overlay`.
It found one fault: a steward replaced its file of epochs while that was open.
Wine cannot replace an open file at all, so the rewrite of a large `floors` file, which relies on NTFS for that, is untested.
