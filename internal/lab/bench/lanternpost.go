package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/bench/work"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/floors"
)

const startTimeout = time.Minute

func bedConfig(dir string) *testbed.Config {
	return &testbed.Config{Plan: localnet.DefaultPlan(servers, stewards), Dir: dir}
}

// measureLanternpost starts a network in dir and runs the plan against it.
func measureLanternpost(ctx context.Context, dir, profiles string, plan work.Plan) ([]work.Sample, error) {
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	bed, err := testbed.Start(starting, *bedConfig(dir))
	if err != nil {
		return nil, err
	}
	defer bed.Close()
	for _, n := range bed.Nodes() {
		plan.Servers = append(plan.Servers, n.PID())
	}
	system := work.System{Dial: func(clients int) (work.Pool, error) { return dial(bed, dir, clients) }}
	if profiles != "" {
		system.Profile = func(op work.Op, size int) (func() error, error) {
			return bed.Profile(ctx, filepath.Join(profiles, fmt.Sprintf("%s-%d", op, size)), bed.Nodes())
		}
	}
	samples, err := work.Run(ctx, plan, system)
	return samples, errors.Join(append(bed.Crashes(), err)...)
}

// closers are the things to undo, of which the last is undone first.
type closers []func() error

func (cs closers) close() (err error) {
	for i := len(cs) - 1; i >= 0; i-- {
		err = errors.Join(err, cs[i]())
	}
	return err
}

// dial returns clients that share one network, each with new floors on disk.
func dial(bed *testbed.Bed, dir string, clients int) (work.Pool, error) {
	home, err := os.MkdirTemp(dir, "clients-")
	if err != nil {
		return work.Pool{}, err
	}
	network, err := client.Dial(client.Config{Genesis: bed.Genesis})
	if err != nil {
		return work.Pool{}, err
	}
	var pool work.Pool
	opened := closers{network.Close}
	for i := range clients {
		f, err := floors.Open(filepath.Join(home, fmt.Sprint("floors-", i)))
		if err != nil {
			return work.Pool{}, errors.Join(err, opened.close())
		}
		opened = append(opened, f.Close)
		pool.Clients = append(pool.Clients, strictClient{network.Client(bed.Owner, f).AllowCaveats()})
	}
	pool.Close = opened.close
	return pool, nil
}

// A strictClient takes only fresh reads, the nearest thing to etcd's linearizable ones.
type strictClient struct{ client *client.Client }

func (c strictClient) Put(ctx context.Context, name string, data []byte) error {
	_, err := c.client.Put(ctx, name, data, client.PutOptions{})
	return err
}

func (c strictClient) Get(ctx context.Context, name string) ([]byte, error) {
	block, err := c.client.Get(ctx, name, client.GetOptions{Strict: true})
	if errors.Is(err, client.ErrAbsent) {
		return nil, fmt.Errorf("%w: %w", work.ErrWrongAnswer, err) // every block that is read was saved
	}
	if err != nil {
		return nil, err
	}
	return block.Data, nil
}
