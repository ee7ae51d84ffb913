// Command lanternpost-s3 serves a collection by the S3 protocol. It is a program of its own, so that volunteers do not carry it.
package main

import (
	"os"

	"lanternpost.org/lanternpost/cmd/lanternpost-s3/internal/s3"
	"lanternpost.org/lanternpost/internal/app/cli"
)

func main() { os.Exit(cli.S3Main(s3.Serve)) }
