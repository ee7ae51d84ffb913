package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

const (
	// logsAtOnce bounds the histories of over a page that are being fetched, which take a few KiB for each revision.
	logsAtOnce = 8
	// leastLogBytes holds the replies for some twelve thousand revisions.
	leastLogBytes = 32 << 20
)

// logs bounds the memory of all the lists of revisions that a gateway is making or sending.
type logs struct {
	shared   lists[logKey, logReply]
	fetching chan struct{} // has an element for each long history that is being fetched
	*bodies
}

func newLogs(limit int) *logs {
	return &logs{fetching: make(chan struct{}, logsAtOnce), bodies: &bodies{limit: limit, sending: make(map[[sha256.Size]byte]*longBody)}}
}

type logKey struct {
	collection proof.Key
	name       string
}

// A logReply is a block's list of revisions as it is sent, with its caveats.
type logReply struct {
	newest         proof.Revision
	fresh, undated bool
	caveat         client.Caveat
	body           []byte
	// sum is the same for bodies that can stand in for each other. Their bytes seldom are, since each member has its own stamps.
	sum [sha256.Size]byte
}

// serveLog lists a block's revisions with their proofs, newest first. It is the only way to get a tombstone's proof.
func (g *gateway) serveLog(w http.ResponseWriter, r *http.Request, c *client.Client, name string, t terms) error {
	ctx, cancel := client.WithTimeout(r.Context(), g.Timeout)
	defer cancel()
	reply, err := g.logs.read(ctx, logKey{c.Collection(), name}, func(o client.LogOptions) ([]*client.Block, error) { return c.LogWith(ctx, name, o) })
	gap := errors.Is(err, client.ErrGap) || err == nil && reply.caveat.Gap
	markGap(w, gap)
	switch absent := errors.Is(err, client.ErrAbsent); {
	case err != nil && !absent:
		return err
	case !t.floor.IsZero() && (absent || t.floor.After(reply.newest)):
		return fmt.Errorf("%w: no member shows revision %v of %q, or a later one", client.ErrRefused, t.floor, name)
	case t.strict && (gap || !absent && !reply.fresh):
		return fmt.Errorf("%w: the cohort does not confirm that it can list every revision of %q", client.ErrRefused, name)
	case absent:
		return err
	}
	if err := admit(r, reply.caveat, proof.Revision{}); err != nil || endedByCondition(w, r) {
		return err
	}
	return g.logs.send(w, reply)
}

// read returns a reply that was begun after it was asked for. Those who wait for the same block share one.
func (l *logs) read(ctx context.Context, key logKey, fetch func(client.LogOptions) ([]*client.Block, error)) (*logReply, error) {
	reply, err := l.shared.read(ctx, key, func() (*logReply, error) {
		var admitted, turnedAway bool
		history, err := fetch(client.LogOptions{Long: func(ctx context.Context) {
			select {
			case l.fetching <- struct{}{}:
				admitted = true
			case <-ctx.Done():
				turnedAway = true
			}
		}})
		if admitted {
			defer func() { <-l.fetching }()
		}
		if turnedAway {
			return nil, errListsFull
		} else if err != nil {
			return nil, err
		}
		return newLogReply(history)
	})
	if err != nil && err == context.Cause(ctx) {
		err = fmt.Errorf("%w: the time ran out behind another reader of this list: %w", client.ErrRefused, err)
	}
	return reply, err
}

func newLogReply(history []*client.Block) (*logReply, error) {
	type revision struct {
		Revision proof.Revision `json:"revision"`
		Proof    []byte         `json:"proof"`
	}
	reply := &logReply{newest: history[0].Revision, fresh: history[0].Fresh, caveat: client.LogCaveat(history)}
	parts, sum := [][]byte{[]byte("[")}, sha256.New()
	for i, b := range history {
		file, err := b.Proof.MarshalBinary()
		if err != nil {
			return nil, err
		}
		if i > 0 {
			parts = append(parts, []byte(","))
		}
		text, _ := json.Marshal(revision{b.Revision, file})
		parts = append(parts, text)
		proposal := b.Proof.Proposal.Hash()
		fmt.Fprintln(sum, proposal[:], b.Anchored, b.Proof.Stamp != nil)
		reply.undated = reply.undated || b.Undated
	}
	reply.body = bytes.Join(append(parts, []byte("]\n")), nil)
	reply.sum = [sha256.Size]byte(sum.Sum(nil))
	return reply, nil
}

// send sends a reply, or refuses to if it is long and there is no room. The caller must not keep the reply meanwhile.
func (l *logs) send(w http.ResponseWriter, reply *logReply) error {
	w.Header()["Lanternpost-Fresh"] = truth[reply.fresh]
	mark(w, reply.caveat, reply.undated)
	w.Header().Set("Content-Type", "application/json")
	return l.sendBody(w, http.StatusOK, reply.body, reply.sum)
}
