package household

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

func buildProgram(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "lanternpost")
	if out, err := exec.Command("go", "build", "-o", program, "../../cmd/lanternpost").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// namesInOneCohort returns names whose blocks' ids begin alike.
func namesInOneCohort(collection proof.Key, stem string, count int) (names []string) {
	prefix := proof.NewBlockID(collection, stem).Prefix(10)
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint(stem, "-", i); prefix.Contains(proof.NewBlockID(collection, name)) {
			names = append(names, name)
		}
	}
	return names
}

// Each reads blocks that it has never read, in an idle town. The best is judged, since a busy machine only adds to the times.
// The blocks of each size share a cohort, since a client that holds no directory spends a round trip on the way to a new one.
func TestAReadTakesAboutOneRoundTripThroughEveryInterface(t *testing.T) {
	needsNamespace(t)
	const trip, listen = 50 * time.Millisecond, "127.0.0.1:8640" // the namespace is the test's own
	program, dir := buildProgram(t), t.TempDir()
	n := labtest.StartOn(t, localnet.DefaultPlan(14, 1), &testbed.WAN{RoundTrips: [][]time.Duration{{trip}}, Mbit: []float64{50}})
	command := func(who string, args ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), program, append([]string{"--home", filepath.Join(dir, who)}, args...)...)
	}
	for _, who := range []string{"reader", "gateway"} {
		n.Must(home.SetGenesis(filepath.Join(dir, who), n.Genesis), home.SetIdentity(filepath.Join(dir, who), n.Owner))
	}
	gateway, c := command("gateway", "gateway", "--listen", listen), n.NewClient()
	n.Must(gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	n.Eventually("the gateway listens", func() bool {
		conn, err := net.Dial("tcp", listen)
		return err == nil && conn.Close() == nil
	})
	readers := map[string]func(name string) ([]byte, error){
		"the command": func(name string) ([]byte, error) { return command("reader", "get", name).Output() },
		"the client": func(name string) ([]byte, error) {
			b, err := c.Get(t.Context(), name, client.GetOptions{})
			if err != nil {
				return nil, err
			}
			return b.Data, nil
		},
		"the gateway": func(name string) ([]byte, error) {
			reply, err := http.Get(fmt.Sprintf("http://%s/v1/blocks/%v/%s", listen, n.Owner.Key(), name))
			if err != nil {
				return nil, err
			}
			defer reply.Body.Close()
			return io.ReadAll(reply.Body)
		},
	}
	// The command has to start. And each socket here has an address of its own, so the pass that it has kept is no good.
	extra := map[string]time.Duration{"the command": 2 * trip}
	for size, most := range map[int]time.Duration{3_000: 2 * trip, 60_000: 5 * trip / 2, proof.MaxBlockBytes: 3 * trip} {
		times := make(map[string][]time.Duration)
		for _, name := range namesInOneCohort(n.Owner.Key(), fmt.Sprint("atlas-", size), 7) {
			data := make([]byte, size)
			rand.Read(data)
			n.Put(name, data)
			for kind, read := range readers {
				began := time.Now()
				got, err := read(name)
				if times[kind] = append(times[kind], time.Since(began).Round(time.Millisecond)); err != nil || !bytes.Equal(got, data) {
					t.Fatalf("%s read %d bytes of %s: %v", kind, len(got), name, err)
				}
			}
		}
		for kind, took := range times {
			if t.Logf("%s read %d bytes in %v", kind, size, took); slices.Min(took) > most+extra[kind] {
				t.Errorf("that may take %v", most+extra[kind])
			}
		}
	}
}
