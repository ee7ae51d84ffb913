package labtest

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// Home gives an example what "lanternpost up" gives a person: a small network,
// and the home of a client who may write to it. Stop removes both.
func Home() (dir string, stop func()) {
	root, err := os.MkdirTemp("", "lanternpost-example-")
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	bed, err := testbed.Start(ctx, testbed.Config{Plan: localnet.DefaultPlan(1, 1), Dir: filepath.Join(root, "network")})
	if err != nil {
		log.Fatal(err)
	}
	dir = filepath.Join(root, "home")
	if err := errors.Join(home.SetGenesis(dir, bed.Genesis), home.SetIdentity(dir, bed.Owner)); err != nil {
		log.Fatal(err)
	}
	return dir, func() {
		bed.Close()
		os.RemoveAll(root)
	}
}
