package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/rogpeppe/go-internal/testscript"

	"lanternpost.org/lanternpost/internal/app/cli"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// patience is far longer than anything that a test waits for should take.
const patience = 3 * time.Minute

// The tests run this binary as both programs.
func TestMain(m *testing.M) {
	os.Unsetenv("LANTERNPOST_HOME")
	os.Unsetenv("AWS_CA_BUNDLE")
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	flag.Set("test.parallel", "4")
	testscript.Main(m, map[string]func(){"lanternpost-s3": main, "lanternpost": func() { os.Exit(cli.Main()) }})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for until := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// start runs a daemon until the test ends, which fails if that has met a race or a panic.
func start(t *testing.T, program string, args ...string) (p *localnet.Process, log func() []byte) {
	path := filepath.Join(t.TempDir(), "log")
	p, err := localnet.Start(exec.Command(program, args...), path)
	check(t, err)
	log = func() []byte { text, _ := os.ReadFile(path); return text }
	t.Cleanup(func() {
		p.Stop(20 * time.Second)
		if text := log(); regexp.MustCompile(`DATA RACE|panic`).Match(text) || t.Failed() {
			t.Errorf("%s said:\n%.8000s", program, text)
		}
	})
	return p, log
}

type network struct {
	*testing.T
	*localnet.Manifest
}

func startNetwork(t *testing.T, peers string) *network {
	t.Parallel()
	n, dir := &network{T: t}, t.TempDir()
	start(t, "lanternpost", "up", "--dir", dir, "--listen", "127.0.0.1:0", "--peers", peers)
	eventually(t, "the network is up", func() (up bool) {
		m, err := localnet.ReadManifest(dir)
		n.Manifest = m
		return err == nil
	})
	return n
}

// run runs a command as the collection's owner.
func (n *network) run(args ...string) ([]byte, error) {
	return exec.Command("lanternpost", append(args, "--home", n.Home)...).Output()
}

// collection registers another, and returns the network as its owner sees it.
func (n *network) collection(quota string, flags ...string) *network {
	other := &network{n.T, new(*n.Manifest)}
	other.Home = n.TempDir()
	other.does(append([]string{"register", n.does("invite", "collection", "--quota", quota), "--genesis", n.Genesis}, flags...)...)
	return other
}

// revisions returns those that a name's log shows, newest first.
func (n *network) revisions(name string) (revisions []string) {
	var log []struct{ Revision string }
	check(n.T, json.Unmarshal([]byte(n.does("log", name, "--json")), &log))
	for _, entry := range log {
		revisions = append(revisions, entry.Revision)
	}
	return revisions
}

func pause(t *testing.T, p *localnet.Process) (resume func()) {
	p.Signal(syscall.SIGSTOP)
	resume = func() { p.Signal(syscall.SIGCONT) }
	t.Cleanup(resume)
	return resume
}

func (n *network) signalPeers(s os.Signal, count int) { n.signal(localnet.Peer, s, count) }

func (n *network) signal(role localnet.Role, s os.Signal, count int) {
	for _, node := range n.Nodes {
		if p, err := os.FindProcess(node.PID); node.Role == role && count > 0 && err == nil {
			count--
			check(n.T, p.Signal(s))
		}
	}
}

// A gateway is a run of lanternpost-s3, with a client that never tries again.
type gateway struct {
	*s3.Client
	t        *testing.T
	process  *localnet.Process
	endpoint string
	home     string
	log      func() []byte
	keys     home.S3Keys
}

// gateway starts one with a home of its own, which has only the owner's key and the genesis.
func (n *network) gateway() *gateway {
	dir := n.TempDir()
	owner, err := home.Identity(n.Home)
	check(n.T, err)
	check(n.T, home.SetIdentity(dir, owner))
	return n.gatewayIn(dir)
}

func (n *network) gatewayIn(dir string, flags ...string) *gateway {
	g := &gateway{t: n.T}
	process, log := start(n.T, "lanternpost-s3", append(flags, "--home", dir, "--genesis", n.Genesis, "--listen", "127.0.0.1:0")...)
	g.home, g.log = dir, log
	eventually(n.T, "the gateway listens", func() bool {
		g.process, g.endpoint = process, string(regexp.MustCompile(`http://[\d.:]+`).Find(log()))
		return g.endpoint != ""
	})
	keys, err := home.S3(dir)
	check(n.T, err)
	g.keys = keys
	return g.connect()
}

func (g *gateway) connect() *gateway {
	g.Client = s3.New(s3.Options{
		BaseEndpoint: &g.endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		HTTPClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: g.keys.Access, SecretAccessKey: g.keys.Secret}, nil
		}),
	})
	return g
}
