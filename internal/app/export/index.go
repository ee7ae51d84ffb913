package export

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/proof"
)

const indexName, formatVersion = "export.json", 1

var errNewer = fmt.Errorf("%w: a later release has made this export", client.ErrBadInput)

// An index has what the proofs do not show: that none is missing, and what the cohorts said of them.
type index struct {
	Version    int             `json:"version"`
	Checksum   proof.Hash      `json:"checksum"`           // of the index in compact form, with zeros here and no signature
	Maker      proof.Key       `json:"maker,omitzero"`     // the key of the home that exported it, if that had one
	Signature  proof.Signature `json:"signature,omitzero"` // the maker's, over the checksum
	Collection proof.Key       `json:"collection"`
	Unsure     []doubt         `json:"unsure,omitempty"`
	Gaps       []doubt         `json:"gaps,omitempty"`
	Writable   string          `json:"writable,omitempty"` // why the network may have saved more since, if it may
	Lost       []Loss          `json:"lost,omitempty"`
	Blocks     []block         `json:"blocks"`
}

type doubt struct {
	Cohort   proof.Prefix `json:"cohort"`
	Reason   string       `json:"reason"`
	Handover bool         `json:"handover,omitempty"`
	Restarts bool         `json:"restarts,omitempty"`
}

type block struct {
	Name      string  `json:"name"` // for people; an import goes by the proofs
	Revisions []entry `json:"revisions"`
}

type entry struct {
	File     string `json:"file"` // without its extension
	HasBytes bool   `json:"has_bytes"`
	Anchored bool   `json:"anchored"`
	Unsaved  bool   `json:"unsaved,omitempty"`
}

func (x index) checksum() proof.Hash {
	x.Checksum, x.Signature = proof.Hash{}, proof.Signature{}
	compact, _ := json.Marshal(x) // every field has a JSON form
	return sha256.Sum256(compact)
}

func (x index) digest() proof.Hash { return proof.Digest("lanternpost/export", &x.Checksum) }

// vouch reports whether the collection's own key, or a trusted one, has signed the index.
// If not, anybody may have edited it, so it loses what it says in favour of any revision.
func (x index) vouch(trusted ...proof.Key) bool {
	if x.Maker != (proof.Key{}) && (x.Maker == x.Collection || slices.Contains(trusted, x.Maker)) {
		return true
	}
	for _, b := range x.Blocks {
		for i := range b.Revisions {
			b.Revisions[i].Anchored, b.Revisions[i].Unsaved = false, false
		}
	}
	return false
}

func (x index) entries() (all []entry) {
	for _, b := range x.Blocks {
		all = append(all, b.Revisions...)
	}
	return all
}

func readIndex(dir string) (x index, err error) {
	file, err := os.ReadFile(filepath.Join(dir, indexName))
	if errors.Is(err, fs.ErrNotExist) {
		return x, fmt.Errorf("%w: %s has no %s, so it is no export, or an unfinished one", client.ErrBadInput, dir, indexName)
	} else if err != nil {
		return x, err
	}
	switch err := json.Unmarshal(pasted.File(file), &x); {
	case x.Version > formatVersion:
		return index{}, fmt.Errorf("%w: it has format version %d, but this program reads version %d", errNewer, x.Version, formatVersion)
	case err != nil || x.Checksum != x.checksum():
		return index{}, damaged(dir, indexName, errors.New("it does not match its checksum"))
	case x.Maker != (proof.Key{}) && !x.Maker.Signed(x.digest(), x.Signature):
		return index{}, damaged(dir, indexName, errors.New("it has been changed since it was signed"))
	}
	return x, nil
}

func damaged(dir, file string, cause error) error {
	return fmt.Errorf(`%w: the export is damaged: %s: %v. Export into the same folder again to mend it; if it is all that is left, do so with --from-peers %s`,
		proof.ErrInvalid, file, cause, dir)
}

// Seal writes the index, and signs it if there is a key.
func (e *Export) Seal() error {
	asText := func(doubts []survey.Doubt) (list []doubt) {
		for _, d := range doubts {
			list = append(list, doubt{d.Cohort, strings.ToValidUTF8(d.Reason.Error(), "?"), d.Handover, d.Restarts})
		}
		return list
	}
	x := index{Version: formatVersion, Maker: e.Maker, Collection: e.Collection, Unsure: asText(e.Unsure), Gaps: asText(e.Gaps), Lost: e.Lost}
	if e.Writable != nil {
		x.Writable = strings.ToValidUTF8(e.Writable.Error(), "?")
	}
	for _, history := range e.Blocks {
		b := block{Name: strings.ToValidUTF8(history[0].Proof().Proposal.Name, "?")}
		for _, r := range history {
			_, lacking := os.Stat(e.path(r, ".bytes"))
			b.Revisions = append(b.Revisions, entry{stemOf(r.Ref()), lacking == nil || r.Proof().Proposal.Size == 0, r.Verdict() == proof.Anchored, r.Unsaved})
		}
		x.Blocks = append(x.Blocks, b)
	}
	if x.Checksum = x.checksum(); !e.signer.IsZero() {
		x.Signature = e.signer.Sign(x.digest())
	}
	file, _ := json.MarshalIndent(x, "", " ")
	return durable.WriteFile(filepath.Join(e.Dir, indexName), append(file, '\n'), 0o644)
}

// Open reads the export in dir, and checks every proof and every byte of it.
// It takes the word of an index that the collection's own key, or a trusted one, has signed.
func Open(ctx context.Context, dir string, trusted ...proof.Key) (*Export, error) {
	x, err := readIndex(dir)
	if err != nil {
		return nil, err
	}
	fromText := func(doubts []doubt) (list []survey.Doubt) {
		for _, d := range doubts {
			list = append(list, survey.Doubt{Cohort: d.Cohort, Reason: errors.New(d.Reason), Handover: d.Handover, Restarts: d.Restarts})
		}
		return list
	}
	if slices.ContainsFunc(slices.Concat(x.Unsure, x.Gaps), func(d doubt) bool { return d.Cohort.Len > proof.MaxPrefixBits }) {
		return nil, damaged(dir, indexName, errors.New("it names a cohort that cannot exist"))
	}
	e := &Export{Salvage: &client.Salvage{Unsure: fromText(x.Unsure), Gaps: fromText(x.Gaps)}, Dir: dir, Collection: x.Collection, Lost: x.Lost}
	if x.Writable != "" {
		e.Writable = errors.New(x.Writable)
	}
	e.Maker, e.Vouched = x.Maker, x.vouch(trusted...)
	verifier, err := e.verifier()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var all []*client.Remnant
	err = Each(ctx, x.entries(), func(ctx context.Context, en entry) error {
		r, err := e.load(verifier, en)
		if err != nil {
			return damaged(dir, en.File+".proof", err)
		} else if _, err := e.Bytes(ctx, r); err != nil && en.HasBytes {
			return damaged(dir, en.File+".bytes", err)
		}
		mu.Lock()
		defer mu.Unlock()
		all = append(all, r)
		return nil
	})
	if err != nil {
		return nil, err
	}
	e.Add(all)
	return e, nil
}
