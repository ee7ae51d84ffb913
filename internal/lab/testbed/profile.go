package testbed

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
)

// Profile starts CPU profiles, in dir, of this process and of those nodes that are running.
// A node that dies before stop leaves none.
func (b *Bed) Profile(ctx context.Context, dir string, nodes []*Node) (stop func() error, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, "clients.pprof"))
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	var stops []func()
	for _, n := range nodes {
		path := filepath.Join(dir, n.Name+".pprof")
		if control, err := n.Control(); err == nil && control.StartProfile(ctx, path) == nil {
			stops = append(stops, func() {
				if control.StopProfile(ctx) != nil {
					os.Remove(path)
				}
			})
		}
	}
	return func() error {
		pprof.StopCPUProfile()
		var all sync.WaitGroup
		for _, stop := range stops {
			all.Go(stop)
		}
		all.Wait()
		return file.Close()
	}, nil
}
