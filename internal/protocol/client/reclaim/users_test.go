package reclaim_test

import (
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const copied = "copy"

// A forgetful shelf has a copy of its folder under another name, and a listing that lacks one name and is confirmed all the same.
type forgetful struct {
	*shelf
	unlisted string
	enrolled []string
	common   bool // they are in the roster for any space
	unknown  error
	labelled []string
	earlier  bool // the space follows from no name
	trusted  bool
}

func (f forgetful) Names(prefix string) ([]wire.Named, bool, error) {
	names, confirmed, err := f.shelf.Names(prefix)
	return slices.DeleteFunc(names, func(b wire.Named) bool { return b.Name == f.unlisted }), confirmed, err
}

func (f forgetful) Enrolled(space string) ([]string, error) {
	if f.common != (space == "") {
		return nil, nil
	}
	return f.enrolled, f.unknown
}

func (f forgetful) Begun() ([]string, error) { return f.labelled, nil }
func (f forgetful) TrustsListing() bool      { return f.trusted }

func (f forgetful) Space(name string) string {
	if name == copied || f.earlier {
		return "elsewhere/"
	}
	return space
}

func (f forgetful) Chunk(name string) (id, of string) {
	if name == copied {
		return "", ""
	}
	return f.shelf.Chunk(name)
}

func TestNoErasureRestsOnAListing(t *testing.T) {
	for what, c := range map[string]struct {
		forgetful
		deleted       []string
		erased, doubt bool
	}{
		"an enrolled copy is unlisted":                     {forgetful: forgetful{unlisted: copied, enrolled: []string{copied}}, deleted: []string{folder}},
		"the roster is unknown":                            {forgetful: forgetful{unlisted: copied, unknown: errors.New("no answer")}, deleted: []string{folder}, doubt: true},
		"the owner is unlisted":                            {forgetful: forgetful{unlisted: folder, enrolled: []string{copied}}, deleted: []string{copied}, doubt: true},
		"a bare copy is unlisted":                          {forgetful: forgetful{unlisted: copied, enrolled: []string{copied}, common: true}, deleted: []string{folder}},
		"the common roster is unknown":                     {forgetful: forgetful{unlisted: copied, common: true, unknown: errors.New("no answer")}, deleted: []string{folder}, doubt: true},
		"the owner is unlisted, and the copy was added to": {forgetful: forgetful{unlisted: folder, labelled: []string{copied}}, deleted: []string{copied}, doubt: true},
		"an earlier release's copy is unlisted":            {forgetful: forgetful{unlisted: copied, labelled: []string{folder}, earlier: true}, deleted: []string{folder}, doubt: true},
		"a listing that is trusted has the copy":           {forgetful: forgetful{earlier: true, trusted: true}, deleted: []string{folder}},
		"a listing that is trusted has no user":            {forgetful: forgetful{earlier: true, trusted: true}, deleted: []string{folder, copied}, erased: true},
		"all its users are deleted":                        {forgetful: forgetful{enrolled: []string{copied, "unwritten"}}, deleted: []string{folder, copied}, erased: true},
	} {
		s, newSweep := buriedAndNeededAgain(t)
		s.Write(copied, proof.Change{}, proof.Revision{})
		for _, name := range c.deleted {
			s.Write(name, proof.Change{Deleted: true}, proof.Revision{})
		}
		c.shelf = s
		sweep := newSweep()
		sweep.Collection, sweep.Layout = c.forgetful, c.forgetful
		r, err := sweep.Run()
		kept := slices.ContainsFunc(s.logs[secondName], func(v proof.Verified) bool { return !v.Proof().Proposal.Deleted })
		if err != nil || kept == c.erased || len(r.Kept) > 0 != c.doubt {
			t.Errorf("if %s, the chunk is kept (%v), and the sweep gives %+v, %v", what, kept, r, err)
		}
		if c.erased && len(c.enrolled) > 0 && len(s.logs["unwritten"]) == 0 {
			t.Error("a name that is enrolled and has yet to be written was not fenced")
		}
	}
}

// sweepPastAnUnlistedPart has the copy stand for a part of an open upload that no roster leads to. It reports
// whether the part's chunk is kept, and whether the owner has been written, which fails a completion that has seen the chunk.
func sweepPastAnUnlistedPart(t *testing.T) (kept, fenced bool) {
	s, newSweep := buriedAndNeededAgain(t)
	s.Write(copied, proof.Change{}, proof.Revision{})
	s.Write(folder, proof.Change{Deleted: true}, proof.Revision{})
	base, sweep, f := s.logs[folder][0].Revision(), newSweep(), forgetful{shelf: s, unlisted: copied}
	sweep.Collection, sweep.Layout = f, f
	if _, err := sweep.Run(); err != nil {
		t.Fatal(err)
	}
	kept = slices.ContainsFunc(s.logs[secondName], func(v proof.Verified) bool { return !v.Proof().Proposal.Deleted })
	return kept, s.logs[folder][0].Revision() != base
}

func TestNoUploadCanBeCompletedOverTheErasureOfAnUnlistedPart(t *testing.T) {
	if kept, fenced := sweepPastAnUnlistedPart(t); !kept && !fenced {
		t.Error("the chunk is erased, and a completion's condition still holds")
	}
}
