package export

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A Loss is a revision that may have been saved, and of which the export has no valid proof.
type Loss struct {
	Name string `json:"name"` // empty if that is lost too
	File string `json:"file"`
	Owed bool   `json:"owed,omitempty"` // the folder had it whole, so no network's word excuses it
}

func (l Loss) String() string {
	_, revision, _ := parseStem(l.File)
	return fmt.Sprintf("revision %v of %.80q is left out, since its proof is damaged or gone (%s)", revision, cmp.Or(l.Name, "?"), l.File)
}

func parseStem(stem string) (block proof.BlockID, revision proof.Revision, ok bool) {
	fields := strings.Split(stem, "-")
	ok = len(fields) == 3 && block.UnmarshalText([]byte(fields[0])) == nil && revision.UnmarshalText([]byte(fields[1])) == nil
	return block, revision, ok
}

// addEarlier adds the revisions that only the folder has, and notes those that it has had and lost.
// It goes by their files, so that it also mends a damaged index.
func (e *Export) addEarlier(earlier index) error {
	verifier, err := e.verifier()
	files, unread := os.ReadDir(e.Dir)
	if err := errors.Join(err, unread); err != nil {
		return err
	}
	entries, lost := make(map[string]entry), make(map[string]string) // by file; lost has the names
	// A network can lose a revision and not know it, as one that is restored from a backup does. So its word excuses only those of which the folder never had the bytes.
	owed := make(map[string]bool)
	for _, l := range slices.Concat(earlier.Lost, e.Lost) {
		lost[l.File], owed[l.File] = l.Name, l.Owed || owed[l.File] || e.has(l.File+".bytes")
	}
	for _, b := range earlier.Blocks {
		for _, en := range b.Revisions {
			entries[en.File], lost[en.File], owed[en.File] = en, b.Name, (en.HasBytes || e.has(en.File+".damaged")) && !en.Unsaved
		}
	}
	proven := make(map[string]bool)
	for _, r := range slices.Concat(e.Blocks...) {
		stem := stemOf(r.Ref())
		proven[stem], r.Unsaved = true, r.Unsaved && !owed[stem]
		e.preferKept(verifier, r, entry{File: stem, Anchored: entries[stem].Anchored})
	}
	var more []*client.Remnant
	for _, file := range files {
		stem, ok := strings.CutSuffix(file.Name(), ".proof")
		if !ok || proven[stem] {
			continue
		} else if r, err := e.load(verifier, entry{File: stem, Anchored: entries[stem].Anchored}); err == nil {
			hadBytes := owed[stem] || r.Proof().Proposal.Size == 0 || e.has(stem+".bytes")
			r.Unsaved = entries[stem].Unsaved || e.isSureOf(r.Ref().Block) && !hadBytes
			more, proven[stem] = append(more, r), true
		} else if _, named := lost[stem]; !named && err != errForeign {
			lost[stem] = ""
		}
	}
	e.unlisted = more
	e.Add(more)
	maps.DeleteFunc(lost, func(stem, _ string) bool { return proven[stem] || entries[stem].Unsaved })
	e.setLost(lost, owed)
	return nil
}

// preferKept gives r the proof that the folder has for it, if that shows more. A stamp that its new source lacks may be nowhere else.
func (e *Export) preferKept(verifier *proof.Verifier, r *client.Remnant, en entry) {
	if r.Stamped() {
		return
	}
	kept, err := e.load(verifier, en)
	if err != nil {
		return
	}
	awaitsBridge := kept.Unchecked() && kept.Proof().Stamp != nil && r.Proof().Stamp == nil
	if awaitsBridge || kept.Outranks(r.Verified) {
		r.Verified = kept.Verified
	}
}

// LostOf returns the revisions of a block whose proofs the export has lost.
func (e *Export) LostOf(block proof.BlockID) (revisions []proof.Revision) {
	prefix := block.String() + "-"
	i, _ := slices.BinarySearchFunc(e.Lost, prefix, func(l Loss, prefix string) int { return strings.Compare(l.File, prefix) })
	for ; i < len(e.Lost) && strings.HasPrefix(e.Lost[i].File, prefix); i++ {
		_, revision, _ := parseStem(e.Lost[i].File)
		revisions = append(revisions, revision)
	}
	return revisions
}

// isSureOf reports whether a block's cohort has shown that it has listed all that it saved.
func (e *Export) isSureOf(block proof.BlockID) bool {
	unsure, gap := e.Doubts(block)
	return unsure == nil && !gap
}

// setLost leaves out the revisions that have been pruned, or were never saved.
func (e *Export) setLost(names map[string]string, owed map[string]bool) {
	keptFrom := make(map[proof.BlockID]proof.Revision)
	for _, r := range slices.Concat(e.Blocks...) {
		if from := r.Proof().Proposal.KeepFrom; from.After(keptFrom[r.Ref().Block]) {
			keptFrom[r.Ref().Block] = from
		}
	}
	e.Lost = nil
	for _, stem := range slices.Sorted(maps.Keys(names)) {
		if block, revision, ok := parseStem(stem); ok && (owed[stem] || !e.isSureOf(block)) && !keptFrom[block].After(revision) {
			e.Lost = append(e.Lost, Loss{strings.ToValidUTF8(names[stem], "?"), stem, owed[stem]})
		}
	}
}
