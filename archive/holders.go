package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

var errUnheld = errors.New("no member shows the chunk")

var errUnheard = fmt.Errorf("%w, but some were not heard", errUnheld)

var errNeedsBytes = errors.New("only the members' copies can show who holds the chunk")

var errCutShort = fmt.Errorf("%w: too few members answered in time to tell whether a chunk is lost; allow a longer timeout, or try again later", client.ErrRefused)

// check finds the holders of a chunk of a file. If it needs their copies it waits its turn, so that a slow line
// has no more to carry than for one block. Copies that crowd one another out would make their holders seem gone.
func (s *search) check(id ChunkID) (verdict, error) {
	if v, err := s.locate(id, true); !errors.Is(err, errNeedsBytes) {
		return v, err
	}
	s.copying.Lock()
	defer s.copying.Unlock()
	if err := context.Cause(s.ctx); err != nil {
		return verdict{}, err
	}
	return s.locate(id, false)
}

// read fetches a page or a list, but does not wait for one that nobody shows.
func (s *search) read(b blob) ([]byte, error) {
	v, err := s.locate(b.ChunkID, false)
	if err != nil {
		return nil, err
	}
	s.remember(b.ChunkID, v)
	plain, ok := expand(v.where.Data, v.where.Content, b.Hash)
	if v.plight == unknown {
		return nil, errUnheard
	} else if !ok || v.plight == lost {
		return nil, errUnheld
	}
	return plain, nil
}

// ask finds a block's holders. It takes their word for the bytes only if an earlier run has sampled this very revision at these very members.
func (s *search) ask(name string, o client.WhereOptions) (*client.Whereabouts, error) {
	if o.NoSamples = s.Quick; s.Quick || s.Sampled == nil {
		return s.call(name, o)
	}
	shown := func(w *client.Whereabouts) string { return fmt.Sprint(name, "\x00", w.Revision, w.Content, w.Cohort) }
	if o.NoSamples = s.Sampled.Has(name); o.NoSamples {
		if w, err := s.call(name, o); err != nil || len(w.Holders) == 0 || s.Sampled.Has(shown(w)) {
			return w, err
		}
	}
	o.NoSamples = false
	w, err := s.call(name, o)
	if err == nil && len(w.Missing) == 0 {
		s.Sampled.Add(shown(w))
		s.Sampled.Add(name)
	}
	return w, err
}

// call calls the locator. That waits for every member, so one of them can use up its whole timeout, and leave
// it none to get the bytes from a few holders, or to follow a cohort that has moved. It is then called once more.
func (s *search) call(name string, o client.WhereOptions) (w *client.Whereabouts, err error) {
	for range 2 {
		ctx, cancel := client.WithTimeout(s.ctx, s.archive.timeout)
		w, err = s.locator.Where(ctx, name, o)
		cutShort := ctx.Err() != nil
		if cancel(); err != nil || len(w.Holders) > 0 || !cutShort {
			break
		}
		o.NoBytes = false
	}
	return w, err
}

// holders finds those who hold a chunk under one of its names. With noBytes it may fail with errNeedsBytes.
func (s *search) holders(name string, hash proof.Hash, noBytes bool) (*client.Whereabouts, error) {
	w, err := s.ask(name, client.WhereOptions{Expected: true, NoBytes: noBytes, LeaveDoubt: true})
	if err == nil && w.Doubtful {
		return nil, errNeedsBytes
	} else if err != nil || w.Content == (proof.Hash{}) || shows(w, hash) {
		return w, err
	}
	// The chunk is compressed, or a writer has put something else under its name. Only the bytes can tell which.
	if len(w.Holders) > 0 {
		if noBytes && s.auditing && strings.HasSuffix(name, hash.String()) && s.archive.isOnlyRevision(s.ctx, name, w.Revision) {
			return w, nil
		} else if _, _, err := s.archive.inRevision(s.ctx, name, hash, client.GetOptions{Revision: w.Revision}); err == nil {
			return w, nil
		} else if noBytes && !errors.Is(err, errOtherRevision) {
			return nil, errNeedsBytes // the read may only have run out of time
		}
	}
	return s.holdersBeneath(w, name, hash, noBytes)
}

// shows reports whether some member has shown the chunk with a hash.
func shows(w *client.Whereabouts, hash proof.Hash) bool {
	if len(w.Holders) == 0 || w.Content == hash {
		return len(w.Holders) > 0
	}
	_, ok := expand(w.Data, w.Content, hash)
	return ok
}

// holdersBeneath is for a name whose newest revision is not the chunk, or has no holder. It asks about the others, oldest first.
func (s *search) holdersBeneath(newest *client.Whereabouts, name string, hash proof.Hash, noBytes bool) (*client.Whereabouts, error) {
	history, err := s.archive.wholeLog(s.ctx, name)
	if s.archive.timeout > 0 && len(history) == 0 && errors.Is(err, client.ErrRefused) {
		newest.CutShort = true
	}
	unheard := newest.Unheard()
	for _, old := range slices.Backward(history) {
		if old.Revision == newest.Revision {
			continue
		} else if noBytes {
			return nil, errNeedsBytes
		}
		w, err := s.ask(name, client.WhereOptions{Expected: true, Revision: old.Revision})
		if err != nil || shows(w, hash) {
			return w, err
		}
		newest.CutShort, newest.Unknown = newest.CutShort || w.CutShort, newest.Unknown || w.Unknown
		unheard, newest.Former = append(unheard, w.Unheard()...), append(newest.Former, w.Former...)
	}
	for _, id := range newest.Holders {
		newest.Missing = append(newest.Missing, client.Missing{Peer: id, Reason: "has other bytes under the chunk's name"})
	}
	for i, m := range newest.Missing {
		newest.Missing[i].Unheard = slices.Contains(unheard, m.Peer)
	}
	newest.Holders, newest.Unknown = []proof.Key{}, newest.Unknown || len(unheard) > 0
	return newest, nil
}

// locate finds the name under which a chunk has most holders.
func (s *search) locate(id ChunkID, noBytes bool) (verdict, error) {
	var w *client.Whereabouts
	var answers []*client.Whereabouts
	for _, name := range id.names() {
		other, err := s.holders(name, id.Hash, noBytes)
		if s.auditing && errors.Is(err, client.ErrRefused) { // its cohort was not found
			other = &client.Whereabouts{Unknown: true, Unconfirmed: true}
		} else if err != nil {
			return verdict{}, err
		}
		if answers = append(answers, other); w == nil || len(other.Holders) > len(w.Holders) {
			w = other
		}
		if len(w.Holders) > len(w.Missing) {
			break
		}
	}
	if len(w.Holders) > 0 {
		return judge("", w), nil
	}
	v := verdict{plight: lost, where: w}
	if slices.ContainsFunc(answers, func(a *client.Whereabouts) bool { return a.CutShort }) {
		if v.plight = unknown; !s.auditing {
			return v, errCutShort
		}
	}
	// Each name has its own cohort. Once it is known where the chunk was saved, silence does not matter where t members vouch that it was not.
	unused := func(a *client.Whereabouts) bool { return a.Revision.IsZero() && !a.Unconfirmed && !a.Gap }
	saved := slices.ContainsFunc(answers, func(a *client.Whereabouts) bool { return !a.Revision.IsZero() })
	for i, a := range answers {
		if saved && unused(a) {
			continue
		}
		if v.addUnheard(id.names()[i], a); a.Unknown {
			v.plight = unknown
		}
	}
	w.Unknown = v.plight == unknown
	return v, nil
}
