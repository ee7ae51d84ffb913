package datagram

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// silentCalls returns a client with calls to so many targets, which all began at the epoch.
func silentCalls(targets int) *Client {
	c := &Client{Peers: flow.NewPeers(1), calls: make(map[uint64]*call), timer: time.NewTimer(time.Hour)}
	for number := range uint64(targets) {
		c.calls[number] = &call{Request: Request{Body: []byte{1}, Done: func([]byte, error) {}}, number: number, path: new(path), started: epoch}
	}
	return c
}

func TestASlowNetworkIsNotTakenForABlockedOne(t *testing.T) {
	const ms = time.Millisecond
	all := func(d time.Duration) []time.Duration { return slices.Repeat([]time.Duration{d}, 7) }
	for name, c := range map[string]struct {
		targets        int
		usual, heard   time.Duration // of the other paths, and when the last of them answered
		worked         bool          // the silent ones have answered before
		tried, givenUp []time.Duration
	}{
		"nothing answers": {7, 0, 0, false,
			[]time.Duration{250 * ms, 375 * ms, 625 * ms, 1125 * ms, 2125 * ms}, []time.Duration{500 * ms, 500 * ms, 625 * ms, 1125 * ms, 2125 * ms}},
		"others answer quickly":            {7, 50 * ms, 50 * ms, false, nil, all(blockedAfter)},
		"others answer slowly":             {7, 900 * ms, 50 * ms, false, nil, all(2700 * ms)},
		"a line that worked falls silent":  {7, 50 * ms, -ms, true, []time.Duration{500 * ms, 625 * ms, 875 * ms, 1375 * ms, 2375 * ms}, nil},
		"a slow line falls silent":         {7, 1200 * ms, -ms, true, []time.Duration{3600 * ms, 3725 * ms, 3975 * ms}, nil},
		"two targets that worked are busy": {2, 50 * ms, -ms, true, nil, nil},
	} {
		client := silentCalls(c.targets)
		if c.usual > 0 {
			client.Peers.Answered(proof.Key{}, epoch.Add(-c.usual), epoch)
			client.heard = epoch.Add(c.heard)
		}
		var tried, givenUp []time.Duration
		for d := time.Duration(0); d <= 4*time.Second; d += 25 * ms {
			for number, call := range client.calls {
				if client.beginsTrial(call, epoch.Add(d)) {
					tried = append(tried, d)
				}
				if !c.worked && client.seemsBlocked(call, epoch.Add(d)) {
					givenUp = append(givenUp, d)
					delete(client.calls, number)
				}
			}
		}
		if !slices.Equal(tried, c.tried) || !slices.Equal(givenUp, c.givenUp) {
			t.Errorf("%s: targets are dialled after %v and given up after %v, want %v and %v", name, tried, givenUp, c.tried, c.givenUp)
		}
	}
}

func TestSilentStewardsAreDialledOnlyOnceAnotherNodeIsSilentToo(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		witness, answers bool
		firstTrial       time.Duration
	}{
		"the peer knows nobody else":      {},
		"a neighbour answers":             {witness: true, answers: true},
		"the neighbour is silent as well": {witness: true, firstTrial: 2 * blockedAfter},
	} {
		client := silentCalls(4)
		client.heard = epoch.Add(-ms)
		for _, call := range client.calls {
			call.path.common, call.path.heard, call.retries = true, client.heard, 1
		}
		if c.witness {
			client.witness = new(path)
		}
		var firstTrial time.Duration
		probes, now := 0, epoch
		for ; now.Before(epoch.Add(10 * time.Second)); now = now.Add(25 * ms) {
			for _, call := range client.calls {
				if client.beginsTrial(call, now) && firstTrial == 0 {
					firstTrial = now.Sub(epoch)
				}
				if client.needsWitness(call, now) {
					if probes, client.witness.probed = probes+1, now; c.answers {
						client.noteHeard(now.Add(ms))
					}
				}
			}
		}
		blamed := client.blamesPath(client.calls[0])
		if firstTrial != c.firstTrial || blamed || probes > 1 {
			t.Errorf("%s: the first trial came after %v, and %d probes; the path is blamed: %v", name, firstTrial, probes, blamed)
		}
	}
}

func TestAllCallsTurnToStreamsOnlyIfATrialBeatsEveryDatagram(t *testing.T) {
	asked := epoch.Add(trialAfter)
	for _, datagramFirst := range []bool{false, true} {
		c, turned := silentCalls(7), 0
		for _, call := range c.calls {
			call.Done = func(_ []byte, err error) {
				if errors.Is(err, ErrNoPath) {
					turned++
				}
			}
		}
		if c.beginsTrial(c.calls[0], asked); datagramFirst {
			c.noteHeard(asked.Add(time.Millisecond))
		}
		if c.Bypassed(asked); turned != map[bool]int{false: 7}[datagramFirst] || c.Peers.NoDatagrams.Load() == datagramFirst {
			t.Errorf("a datagram came first: %v; %d calls turned to streams", datagramFirst, turned)
		}
	}
}

func TestAClientThatHadNoDatagramsProbesAndTakesThemUpAgain(t *testing.T) {
	_, to := listen(t, newKeys(), loopback, sized)
	c := newClient(t)
	c.Peers.NoDatagrams.Store(true)
	if _, err := get(c, to, 1, patience); !errors.Is(err, ErrNoPath) {
		t.Fatalf("the first call: %v", err)
	}
	for began := time.Now(); c.Peers.NoDatagrams.Load() && time.Since(began) < patience; {
		time.Sleep(time.Millisecond)
	}
	mustGet(t, c, to, 1)
}

// From 1.5 s away, the first datagram is answered long before a stream has opened.
func TestAPathIsKeptWhileItsTrialIsUnderWay(t *testing.T) {
	c := silentCalls(1)
	call, end := c.calls[0], func() {}
	call.Trial = func(over func()) { end = over }
	if !c.beginsTrial(call, epoch.Add(trialAfter)) {
		t.Fatal("there is no trial")
	}
	if call.trial()(); c.seemsBlocked(call, epoch.Add(1400*time.Millisecond)) {
		t.Error("the path is given up, though the stream has done no better")
	}
	if end(); !c.seemsBlocked(call, epoch.Add(1400*time.Millisecond)) {
		t.Error("the path is kept after its trial")
	}
}
