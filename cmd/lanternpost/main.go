// Lanternpost is a peer-to-peer block store in which one honest holder with a
// proof beats a stale majority. This program is its client, its daemons and a
// local network to try them on; see "lanternpost --help".
package main

import (
	"os"

	"lanternpost.org/lanternpost/internal/app/cli"
)

func main() { os.Exit(cli.Main()) }
