package bench

import (
	"bytes"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/lab/bench/work"
)

// etcdSource is a module that builds anywhere. Its go.mod and go.sum go by
// other names here, because files cannot be embedded from a nested module.
//
//go:embed _etcd/* work/*.go
var etcdSource embed.FS

// buildEtcd builds the program in _etcd under dir, and returns its path.
func buildEtcd(ctx context.Context, dir string) (string, error) {
	err := errors.Join(
		os.CopyFS(dir, etcdSource),
		os.Rename(filepath.Join(dir, "_etcd", "etcd.mod"), filepath.Join(dir, "go.mod")),
		os.Rename(filepath.Join(dir, "_etcd", "etcd.sum"), filepath.Join(dir, "go.sum")),
	)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "etcd")
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-o", program, "./_etcd")
	build.Dir, build.Env = dir, append(os.Environ(), "GOWORK=off")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build etcd, which needs Go and a module proxy: %w\n%s", err, output)
	}
	return program, nil
}

// measureEtcd starts a cluster in dir and runs the plan against it.
func measureEtcd(ctx context.Context, program, dir string, plan work.Plan) ([]work.Sample, error) {
	var pool ports.Pool
	defer pool.Release()
	var clientURLs, peerURLs, cluster []string
	for i := range servers {
		client, errClient := pool.Take()
		peer, errPeer := pool.Take()
		if err := errors.Join(errClient, errPeer); err != nil {
			return nil, err
		}
		clientURLs, peerURLs = append(clientURLs, "http://"+client), append(peerURLs, "http://"+peer)
		cluster = append(cluster, fmt.Sprintf("member-%d=%s", i, peerURLs[i]))
	}

	var members []*localnet.Process
	defer func() {
		var wg sync.WaitGroup
		for _, m := range members {
			wg.Go(func() { m.Stop(0) }) // its data is of no more use
		}
		wg.Wait()
	}()
	for i := range servers {
		name := fmt.Sprintf("member-%d", i)
		cmd := exec.Command(program, "member",
			"--name", name, "--data-dir", filepath.Join(dir, name), "--initial-cluster", strings.Join(cluster, ","),
			"--listen-client-urls", clientURLs[i], "--advertise-client-urls", clientURLs[i],
			"--listen-peer-urls", peerURLs[i], "--initial-advertise-peer-urls", peerURLs[i],
			// Otherwise it would stop at 2 GiB, and spend CPU on logging slow requests.
			"--quota-backend-bytes", fmt.Sprint(int64(64<<30)), "--log-level", "error",
		)
		// Fewer threads waste less CPU, so a member gets as few as a peer does.
		cmd.Env = localnet.Environ(localnet.Peer, bedConfig(dir).Peers)
		member, err := localnet.Start(cmd, filepath.Join(dir, "logs", name+".log"))
		if err != nil {
			return nil, err
		}
		members, plan.Servers = append(members, member), append(plan.Servers, member.Pid)
	}

	input, err := json.Marshal(plan)
	if err != nil {
		return nil, err
	}
	clients := exec.CommandContext(ctx, program, append([]string{"clients"}, clientURLs...)...)
	clients.Stdin, clients.Stderr = bytes.NewReader(input), os.Stderr
	output, err := clients.Output()
	if err != nil {
		return nil, err
	}
	var samples []work.Sample
	err = json.Unmarshal(output, &samples)
	return samples, err
}
