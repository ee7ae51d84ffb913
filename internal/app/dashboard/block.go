package dashboard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/proof"
)

const maxRevisions = 50

type blockPage struct {
	frame
	At            time.Time
	Where         *client.Whereabouts // nil if the block was not found
	Seats         []seat
	History       []revision
	MoreRevisions int
	NoHistory     error
}

type seat struct {
	Peer     proof.Key
	Severity severity
	State    string
}

type revision struct {
	*client.Block
	Effect  string
	Writer  proof.Key
	Signers []signer
}

type signer struct {
	Peer   proof.Key
	Seated bool // in today's cohort
}

func (d *dashboard) block(w http.ResponseWriter, r *http.Request) {
	page := &blockPage{frame: d.frame("Block"), At: time.Now()}
	page.Collection, page.Name = strings.TrimSpace(r.FormValue("collection")), r.FormValue("name")
	status := http.StatusOK
	switch err := d.lookUp(r.Context(), page); {
	case errors.Is(err, client.ErrAbsent) && errors.Is(err, client.ErrGap):
		status, page.Verdict = http.StatusNotFound, verdict{bad, "This block may have been lost", err.Error()}
	case errors.Is(err, client.ErrAbsent):
		status, page.Verdict = http.StatusNotFound, verdict{unknown, "There is no such block", "Its cohort confirms that no block has this name. A file in a folder is not a block of its own, so for one of those look up the folder's name."}
	case errors.Is(err, client.ErrBadInput):
		status, page.Verdict = http.StatusBadRequest, verdict{unknown, "That names no block", err.Error()}
	case errors.Is(err, floors.ErrLocked):
		status, page.Verdict = http.StatusServiceUnavailable, verdict{bad, "Could not find out", errOwnFault.Error()}
	case isOwnFault(err):
		status, page.Verdict = http.StatusInternalServerError, verdict{bad, "Could not find out", errOwnFault.Error()}
	case err != nil:
		status, page.Verdict = http.StatusServiceUnavailable, verdict{bad, "Could not find out", err.Error()}
	}
	render(w, status, "block", page)
}

var errOwnFault = errors.New("this dashboard cannot use the files in its own home")

// isOwnFault reports whether an error may name this machine's files, which is not for strangers to see.
func isOwnFault(err error) bool {
	_, onDisk := errors.AsType[*fs.PathError](err)
	return onDisk || errors.Is(err, floors.ErrDamaged) || errors.Is(err, floors.ErrLocked)
}

func (d *dashboard) lookUp(ctx context.Context, page *blockPage) (err error) {
	var collection proof.Key
	if err := collection.UnmarshalText([]byte(page.Collection)); err != nil {
		return fmt.Errorf("%w: collection: %w", client.ErrBadInput, err)
	}
	ctx, cancel := client.WithTimeout(ctx, d.Timeout)
	defer cancel()
	select {
	case d.lookups <- struct{}{}:
		defer func() { <-d.lookups }()
	case <-ctx.Done():
		return errors.New("this dashboard is busy with other blocks")
	}
	c := d.Client.In(collection)
	if page.Where, err = c.Where(ctx, page.Name); err != nil {
		return err
	}
	for _, id := range page.Where.Holders {
		page.Seats = append(page.Seats, seat{id, good, "sent the proof and matching bytes"})
	}
	for _, m := range page.Where.Missing {
		page.Seats = append(page.Seats, seat{m.Peer, mending, m.Reason})
	}
	page.Verdict = diagnose(page.Where, d.genesis.Threshold)
	if page.Where.Deleted {
		page.Verdict.Headline = "This block is deleted. Its newest revision: " + strings.ToLower(page.Verdict.Headline)
	}
	if _, err := archive.ParseManifest(page.Where.Data); err == nil {
		page.Verdict = ofManifest(page.Verdict)
		page.Reasons = []string{`Its files are in other blocks, which this page does not check. "lanternpost where" checks them all.`}
	}
	if page.Where.Gap {
		page.Reasons = append(page.Reasons, survey.GapCure)
	}
	if page.Where.Unconfirmed {
		if fault := c.Network().StewardsFault(ctx); fault != nil {
			page.Reasons = append(page.Reasons, fmt.Sprintf("The cause is that %v.", fault))
		}
	}

	var log []*client.Block
	if log, page.NoHistory = c.AllowCaveats().Log(ctx, page.Name); isOwnFault(page.NoHistory) {
		page.NoHistory = errOwnFault
	}
	page.MoreRevisions = max(len(log)-maxRevisions, 0)
	for _, b := range log[:len(log)-page.MoreRevisions] {
		r := revision{Block: b, Effect: effectOf(b, log), Writer: b.Proof.Proposal.Writer()}
		for i, m := range b.Proof.Charter.Members {
			if b.Proof.Votes.Has(i) {
				r.Signers = append(r.Signers, signer{m.ID, slices.Contains(page.Where.Cohort, m.ID)})
			}
		}
		page.History = append(page.History, r)
	}
	return nil
}

// ofManifest turns the verdict on a block into that on a folder. A sound manifest does not show that the files are sound, but a warning stands.
func ofManifest(v verdict) verdict {
	if v.Headline = "This folder's manifest: " + strings.ToLower(v.Headline); v.Severity == good {
		v.Severity = unknown
	}
	return v
}

// diagnose says how safe a block is, and what it is waiting for.
func diagnose(w *client.Whereabouts, threshold int) verdict {
	held := fmt.Sprintf("Held by %d of its %d members", len(w.Holders), len(w.Cohort))
	const cure = "Repair copies it to members who answer. One who stays silent, or keeps failing audits, loses its seat to a spare peer."
	const doubt = "Too few of them can confirm that this revision is the newest."
	switch {
	case w.Gap && len(w.Holders) > 0:
		return verdict{bad, held + ", but a later revision may be lost", "Its cohort took over without some earlier terms, and this is the newest revision that is left."}
	case len(w.Missing) == 0 && w.Unconfirmed:
		return verdict{unknown, held, doubt}
	case len(w.Missing) == 0:
		return verdict{good, held, "Each has just shown the newest revision."}
	case len(w.Holders) == 0:
		return verdict{bad, "Stuck: no member serves the newest revision", "It comes back when any one holder does, seated or not."}
	case w.Unconfirmed:
		return verdict{bad, held, doubt + " " + cure}
	case len(w.Holders) < threshold:
		return verdict{bad, held, "One honest holder is enough to keep it. " + cure}
	}
	return verdict{mending, held, cure}
}
