package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/proof"
)

// A Journal lists the revisions that have been imported, a line of JSON for each. It also tells people the new number of an old revision.
//
// No line stands in for a copy, and one that is lost can at worst make an import refuse a block.
// So a journal is synced only when it is closed, and damaged lines are passed over.
type Journal struct {
	earlier map[string][]client.Copy // by name

	mu   sync.Mutex
	file *os.File
}

type line struct {
	Name  string         `json:"name"`
	Old   proof.Revision `json:"old_revision"`
	New   proof.Revision `json:"new_revision"`
	Block proof.BlockID  `json:"old_block"`
	Hash  proof.Hash     `json:"old_hash"`
	// From is missing in the lines of earlier releases.
	From proof.Hash `json:"old_network,omitzero"`
}

// JournalPath returns the usual place of the journal for one destination.
func (e *Export) JournalPath(to *client.Client) string {
	return filepath.Join(e.Dir, fmt.Sprintf("import-%.8s-%.8s.journal", to.Network().Genesis().Network, to.Collection()))
}

// Claim forgets the lines that do not say from which network they came, unless an export has the proof of one of them.
// An earlier release wrote those, and they are then about this export's network, even those whose revisions it has erased since.
func (j *Journal) Claim(e *Export) {
	unnamed := func(c client.Copy) bool { return c.From == proof.Hash{} }
	for _, copies := range j.earlier {
		if slices.ContainsFunc(copies, func(c client.Copy) bool { return unnamed(c) && e.has(stemOf(c.Of)+".proof") }) {
			return
		}
	}
	for name, copies := range j.earlier {
		j.earlier[name] = slices.DeleteFunc(copies, unnamed)
	}
}

// OpenJournal opens or begins the journal of imports into a client's collection, and locks it.
func OpenJournal(path string, to *client.Client) (*Journal, error) {
	header := fmt.Appendf(nil, `{"journal":1,"network":"%v","collection":"%v"}`+"\n", to.Network().Genesis().Network, to.Collection())
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	j := &Journal{earlier: make(map[string][]client.Copy), file: file}
	if err := j.read(header); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return j, nil
}

func (j *Journal) read(header []byte) error {
	if system.TryLock(j.file.Fd()) == system.ErrHeld {
		return errors.New("another import is using it")
	}
	text, err := io.ReadAll(j.file)
	switch {
	case err != nil:
		return err
	case len(text) == 0:
		_, err = j.file.Write(header)
		return errors.Join(err, j.file.Sync(), durable.SyncDir(filepath.Dir(j.file.Name())))
	case !bytes.HasPrefix(text, header):
		return fmt.Errorf("%w: it is not a journal of imports into this collection and network; move it away", client.ErrBadInput)
	case !bytes.HasSuffix(text, []byte("\n")): // a crash has torn the last line
		_, err = j.file.WriteString("\n")
	}
	for text := range bytes.Lines(text[len(header):]) {
		if l := new(line); json.Unmarshal(text, l) == nil {
			j.earlier[l.Name] = append(j.earlier[l.Name], client.Copy{Of: proof.Ref{Block: l.Block, Revision: l.Old, Hash: l.Hash}, As: l.New, From: l.From})
		}
	}
	return err
}

// Earlier returns the copies of a block that the journal had when it was opened.
func (j *Journal) Earlier(name string) []client.Copy { return j.earlier[name] }

// Add notes more copies of a block.
func (j *Journal) Add(name string, copies []client.Copy) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, c := range copies {
		if err := json.NewEncoder(j.file).Encode(line{name, c.Of.Revision, c.As, c.Of.Block, c.Of.Hash, c.From}); err != nil {
			return err
		}
	}
	return nil
}

// Close makes the journal durable.
func (j *Journal) Close() error { return errors.Join(j.file.Sync(), j.file.Close()) }
