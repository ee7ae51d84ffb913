package cli

// The commands themselves are tested as programs, in cmd/lanternpost.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestAnErrorWithTwoCausesExitsWithTheSaferCode(t *testing.T) {
	both := func(a, b error) error { return fmt.Errorf("%w: %w", a, b) }
	for _, c := range []struct {
		err  error
		want int
	}{
		{errors.New("anything else"), exitOther},
		{fs.ErrNotExist, exitUsage},
		{client.ErrNoRevision, exitAbsent},
		{client.ErrConflict, exitConflict},
		{proof.ErrContent, exitInvalid},
		{both(client.ErrForbidden, client.ErrUnknown), exitUnknown}, // it may have been written
		{both(client.ErrAbsent, client.ErrRefused), exitRefused},    // it may be there
		{both(client.ErrRefused, proof.ErrInvalid), exitRefused},    // a peer's bad proof is not the user's
		{both(home.ErrDamaged, proof.ErrInvalid), exitUsage},
	} {
		if got := exitCode(c.err); got != c.want {
			t.Errorf("%v: exit code %d, want %d", c.err, got, c.want)
		}
	}
}

func TestSizesTakeEitherKindOfUnit(t *testing.T) {
	for text, want := range map[string]size{"500": 500, "20MB": 20e6, "1.5GiB": 3 << 29, " 1.5 tb ": 1.5e12, "0": 0} {
		var got size
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%q is %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "-1", "lots", "15EiB", "1,5TB", "1,000GB", "0.5", "1.000", "2.5B", "0.0001kB"} {
		if err := new(size).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q passed for a size", text)
		}
	}
}

func TestABandwidthInBitsIsNotTakenForBytes(t *testing.T) {
	for text, inBytes := range map[string]bool{"2MB": true, "2mb": true, "2M": true, "2 MB/s": true, "2Mb/s": false, "2mb/s": false, "2Mb": false, "2000 Kb ": false, "2Mbps": false, "2 mbit/s": false} {
		var got bandwidth
		if err := got.UnmarshalText([]byte(text)); inBytes && got != 2e6 || !inBytes && !strings.Contains(fmt.Sprint(err), "may mean bits") {
			t.Errorf("%q is %d, %v", text, got, err)
		}
	}
}

func TestAStrangersNameCannotDriveTheTerminal(t *testing.T) {
	for name, want := range map[string]string{
		"ünï code.txt": "ünï code.txt",
		"\x1b[2J":      `"\x1b[2J"`,
		"two\nlines":   `"two\nlines"`,
	} {
		if got := printable(name); got != want {
			t.Errorf("%q is shown as %s, want %s", name, got, want)
		}
	}
	if got := harmless("rename \x1b[2Jü\r\x9b\nand more"); got != "rename \ufffd[2Jü\ufffd\ufffd\nand more" {
		t.Errorf("an error is shown as %q", got)
	}
}

func TestProgressStaysWithinItsBar(t *testing.T) {
	for _, c := range []struct {
		done, total int64
		want        string
	}{
		{0, 0, "[------------------------]   0%  0 B of 0 B  0 B/s"},
		{25, 100, "[######------------------]  25%  25 B of 100 B  25 B/s  3s left"},
		{200, 100, "[########################] 100%  200 B of 100 B  200 B/s  0s left"}, // a file grew
	} {
		if got := progressLine(c.done, c.total, time.Second); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}

func TestAnInterruptedAddThatMayBeSavedSaysSo(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	for err, want := range map[error]int{client.ErrUnknown: exitUnknown, client.ErrRefused: exitOther, ctx.Err(): exitOther} {
		if got := exitCode(resumable(ctx, err, new(archive.Progress))); got != want {
			t.Errorf("interrupted with %q: exit code %d, want %d", err, got, want)
		}
	}
}

func TestOutputFilesAreReplacedWholeAndTogetherOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	letter, link, proofFile := dir+"/letter", dir+"/link", dir+"/proof"
	if err := errors.Join(os.WriteFile(letter, []byte("old"), 0o600), os.Symlink("letter", link)); err != nil {
		t.Fatal(err)
	}
	expect := func(content string, files int) {
		t.Helper()
		got, _ := os.ReadFile(letter)
		info, _ := os.Stat(letter)
		if names, _ := os.ReadDir(dir); string(got) != content || len(names) != files || info.Mode() != 0o600 {
			t.Errorf("the letter has %q and mode %v, and its folder has %v", got, info.Mode(), names)
		}
	}
	full := func(w io.Writer) error { io.WriteString(w, "half"); return syscall.ENOSPC }
	for _, files := range [][]outputFile{{{link, full}}, {fileOf(link, []byte("new")), {proofFile, full}}, {fileOf(link, nil), fileOf(dir, nil)}} {
		if writeFiles(files...) == nil {
			t.Error("a failure went unnoticed")
		}
		expect("old", 2)
	}
	if err := writeFiles(fileOf(link, []byte("new")), fileOf(proofFile, nil), fileOf(os.DevNull, []byte("x"))); err != nil {
		t.Fatal(err)
	}
	expect("new", 3)
}

// The proof would take the place of the bytes, and the command would say that it had written those.
func TestTwoOutputsCannotBeOneFile(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.WriteFile(dir+"/letter", []byte("old"), 0o600), os.Symlink("letter", dir+"/link"), os.Symlink(".", dir+"/here")); err != nil {
		t.Fatal(err)
	}
	for _, pair := range [][2]string{{"letter", "letter"}, {"letter", "link"}, {"new", "here/new"}, {"new", "NEW"}, {"link", "Letter"}, {"new", "new."}} {
		err := writeFiles(fileOf(dir+"/"+pair[0], []byte("bytes")), fileOf(dir+"/"+pair[1], []byte("proof")))
		letter, _ := os.ReadFile(dir + "/letter")
		if names, _ := os.ReadDir(dir); exitCode(err) != exitUsage || string(letter) != "old" || len(names) != 3 {
			t.Errorf("%q gives %v, and leaves %q and %v", pair, err, letter, names)
		}
	}
	if err := writeFiles(fileOf(os.DevNull, nil), fileOf(os.DevNull, nil)); err != nil {
		t.Error(err)
	}
}

// Root can write another's file, and a user can write one that belongs to another of her groups.
func TestAnOutputFileKeepsItsOwnerAndGroup(t *testing.T) {
	path := t.TempDir() + "/letter"
	if err := os.WriteFile(path, nil, 0o660); err != nil {
		t.Fatal(err)
	}
	if groups, _ := os.Getgroups(); os.Chown(path, 1234, 1234) != nil && len(groups) > 0 {
		os.Chown(path, -1, groups[len(groups)-1])
	}
	owners := func() [2]uint32 {
		var s syscall.Stat_t
		syscall.Stat(path, &s)
		return [2]uint32{s.Uid, s.Gid}
	}
	before := owners()
	if err := writeFiles(fileOf(path, []byte("new"))); err != nil || owners() != before {
		t.Errorf("its owner and group were %v and are %v; %v", before, owners(), err)
	}
}

func TestAnAddOverTheQuotaAdvisesWhatCanHelp(t *testing.T) {
	for class, want := range map[error]int{client.ErrForbidden: exitUsage, client.ErrUnknown: exitUnknown} {
		err := folderOverQuota(fmt.Errorf("put: %w: %w: its 5 MB leave no room; delete a block and then prune it", class, wire.ErrQuota))
		if text := err.Error(); exitCode(err) != want || strings.Contains(text, "prune") || !strings.Contains(text, "5 MB") || !strings.Contains(text, "register") {
			t.Errorf("exit code %d, want %d: %v", exitCode(err), want, err)
		}
	}
}

func TestAWriteIsSilentOnlyIfItIsKnownToHaveReplacedNothingOfTheOtherKind(t *testing.T) {
	revision := proof.Revision{Term: 2, Seq: 7}
	for old, want := range map[archive.Predecessor][2]string{ // for a block, and for a folder
		{}:                                   {"", ""},
		{Revision: revision}:                 {"", "get --revision 2.7"},
		{Revision: revision, IsFolder: true}: {"restore --revision 2.7", ""},
		{Unknown: client.ErrRefused}:         {"could not find out", "could not find out"},
		{Revision: revision, Unknown: client.ErrRefused}: {"revision 2.7", "revision 2.7"},
	} {
		for i, want := range want {
			if got := replacement("name", old, i == 1); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("%+v gives %q, want %q", old, got, want)
			}
		}
	}
}

// Any writer can give a folder such a date, and some disks let a file have one.
func TestATimeThatJSONCannotSpellCostsOnlyItsOwnField(t *testing.T) {
	for year, spelt := range map[int]bool{-1: false, 0: true, 2027: true, 9999: true, 10000: false} {
		at := time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC)
		folder := describeSummary(archive.Summary{Revision: proof.Revision{Term: 1, Seq: 1}, Date: proof.At(at)})
		text, err := json.Marshal([]any{folder, describeEntry(archive.Entry{Modified: at}, nil)})
		if err != nil || strings.Contains(string(text), `"time"`) != spelt || strings.Contains(string(text), `"modified"`) != spelt {
			t.Errorf("the year %d gives %s and the error %v", year, text, err)
		}
	}
}

func TestWhereDoesNotCallAFileLostWhoseFateIsUnknown(t *testing.T) {
	h := &archive.Holdings{Lost: []string{"b"}, Unknown: []string{"a", "c"}}
	if got, want := lostNames(h), "lost   b\nunknown a\nunknown c\n"; got != want {
		t.Errorf("%q, and not %q", got, want)
	}
}
