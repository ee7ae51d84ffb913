package outside

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// startCramped returns one cohort in which three members have 16 MB each, and a function that writes it a new mebibyte.
func startCramped(t *testing.T) (n *network, write func() response) {
	n = startNetwork(t, 7)
	small := n.withRole("peer")[:3]
	n.shutDown(small...)
	n.startWith(small, "--max-disk", "16MB")
	n.newRecord().save("letter", 100)
	n.whole("letter")
	return n, func() response {
		data := make([]byte, mib)
		rand.Read(data)
		return n.request("PUT", n.blocks()+rand.Text(), data, n.authorization())
	}
}

// An honest writer keeps trying while three members are full. Then another member restarts in good order.
// Every member is running and has all that was saved, and "a full disk holds up no term".
func TestWritesThatFailedForWantOfRoomCostNoTerm(t *testing.T) {
	slow.Test(t)
	onlyIfLong(t)
	n, write := startCramped(t)
	for range 100 {
		write()
	}
	restarted := n.withRole("peer")[6]
	n.shutDown(restarted)
	n.start(restarted)
	time.Sleep(time.Minute) // longer than a write-off takes

	if k := n.look("status"); k.State == damaged {
		t.Errorf("nothing is lost, and yet the network is %s: %q", k.State, k.Reasons)
	}
	if r := n.asStranger("get", "letter", "--strict"); r.code != done {
		t.Errorf("a strict read: %v", r)
	}
	if r := lanternpost(n.Home, nil, "delete", "letter"); r.code != done {
		t.Errorf("a delete: %v", r)
	}
}

// "A write that meets more than f full disks says `disk full` instead, and fails like one over its quota."
// That is with 507, but for the very edge.
func TestAWriteToACohortThatHasLongBeenFullIsRejected(t *testing.T) {
	slow.Test(t)
	n, write := startCramped(t)
	eventually(t, "the disks are full", func() error {
		if r := write(); !strings.Contains(string(r.body), "disk full") {
			return fmt.Errorf("%v", r)
		}
		return nil
	})
	n.awaitVerdict(degraded, "cannot save writes")
	for range 3 {
		write()
	}
	if r := write(); r.status != http.StatusInsufficientStorage {
		t.Errorf("through the gateway: %v", r)
	}
	if r := lanternpost(n.Home, make([]byte, mib), "put", "large", "-"); r.code != badInput {
		t.Errorf("by command: %v", r)
	}
}
