// Command lanternpost-s3 serves a collection by the S3 protocol. It is a program of its own, so that volunteers do not carry it.
package main

import (
	"os"

	"lanternpost.org/lanternpost/internal/app/cli"
	"lanternpost.org/lanternpost/internal/app/s3"
)

func main() { os.Exit(cli.S3Main(s3.Serve)) }
