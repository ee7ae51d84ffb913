// Package public says what a gateway holds back from its visitors. That hides nothing from peers. See journal/public-gateway.md.
package public

import (
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

var (
	// ErrNotServed reports a collection that the operator has not named.
	ErrNotServed = errors.New("this gateway serves only some collections, and that is not one of them")
	// ErrDenied reports what the deny file lists, or what would give its bytes away.
	ErrDenied = errors.New("the operator of this gateway withholds this, or a file that is kept together with it")
)

// A List is the entries of a deny file. It never changes. A nil one denies nothing.
type List struct {
	whole map[[32]byte]bool             // collections and files' hashes, which look alike
	paths map[proof.Key]map[string]bool // tidied
}

var (
	// hashLine takes what sha256sum writes, and so any remark after a space.
	hashLine = regexp.MustCompile(`(?i)^\\?(?:sha256:)?([0-9a-f]{64})(?:\s.*)?$`)
	pathLine = regexp.MustCompile(`(?i)^([0-9a-f]{64})/(.*)$`)
	// linkLine takes the address of a file, a block, or a page of the reading room.
	linkLine = regexp.MustCompile(`(?i)^(?:https?://)?\S*?(?:/files|/v1/blocks|#)/([0-9a-f]{64})(?:/([^?]*))?(?:\?.*)?$`)
	remark   = regexp.MustCompile(`\s+#.*`)
)

// Parse reads a deny file. Where a line can be read in two ways, it denies both.
func Parse(file []byte) (*List, error) {
	l := &List{make(map[[32]byte]bool), make(map[proof.Key]map[string]bool)}
	for i, line := range regexp.MustCompile(`\r\n?|\n`).Split(string(pasted.File(file)), -1) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		m := hashLine.FindStringSubmatch(line)
		for _, form := range []*regexp.Regexp{pathLine, linkLine} {
			if m == nil {
				m = form.FindStringSubmatch(line)
			}
		}
		if m == nil {
			return nil, fmt.Errorf("line %d: %.80q is none of COLLECTION, COLLECTION/NAME/PATH, a file's SHA-256, or an address at a gateway", i+1, line)
		}
		var key proof.Key
		_ = key.UnmarshalText([]byte(m[1])) // it has matched
		path := strings.Join(m[2:], "")
		if plain := remark.ReplaceAllString(path, ""); strings.ContainsAny(plain, "*\t") || strings.TrimRight(plain, `,;"`) != plain {
			return nil, fmt.Errorf(`line %d: %.80q has a pattern or a second column; name a folder to deny all that is in it, and write a name's own * , ; or " as %%2A %%2C %%3B or %%22`, i+1, path)
		}
		l.add(key, path)
		l.add(key, remark.ReplaceAllString(path, ""))
	}
	return l, nil
}

func (l *List) add(key proof.Key, path string) {
	decoded, _ := url.PathUnescape(path)
	if tidy(path) == "" {
		l.whole[key] = true
		return
	} else if l.paths[key] == nil {
		l.paths[key] = make(map[string]bool)
	}
	for _, path := range []string{path, decoded, strings.ReplaceAll(path, `\`, "/")} {
		l.paths[key][tidy(path)] = true
		if rest, ok := strings.CutPrefix(path, shelf.Objects); ok && strings.Contains(rest, "/") { // a long key's block has only its start
			bucket, object, _ := strings.Cut(rest, "/")
			l.paths[key][tidy(shelf.ObjectStem(bucket, object))] = true
		}
	}
}

// tidy gives the spellings of a path one form. A gateway's links have a wide slash for each in a folder's name.
func tidy(path string) string {
	return norm.NFC.String(strings.Join(strings.FieldsFunc(path, func(r rune) bool { return r == '/' || r == '\uff0f' }), "/"))
}

// BearsOn reports whether anything in a collection may be denied.
func (l *List) BearsOn(collection proof.Key) bool {
	return l != nil && len(l.whole)+len(l.paths[collection]) > 0
}

// HasPath reports whether FOLDER/PATH, or the name of a block, is listed or lies below what is.
func (l *List) HasPath(collection proof.Key, path string) bool {
	if l == nil || len(l.paths[collection]) == 0 {
		return false
	}
	key, _ := shelf.KeyIn(path)
	bucket, _, _ := strings.Cut(strings.TrimPrefix(path, shelf.Objects), "/")
	spellings := []string{path}
	if archive.IsObjectBlock(path) {
		spellings = []string{shelf.Stem(path), shelf.Objects + bucket + "/" + key}
	}
	for _, path := range spellings {
		for path = tidy(path); path != ""; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
			if l.paths[collection][path] {
				return true
			}
		}
	}
	return false
}

// HasHash reports whether a file with some SHA-256 is listed.
func (l *List) HasHash(sum archive.Digest) bool {
	return l != nil && sum != archive.Digest{} && l.whole[sum]
}

// HasFile reports whether an entry of a folder is listed in either way.
func (l *List) HasFile(collection proof.Key, folder string, e archive.Entry) bool {
	return l.BearsOn(collection) && (l.HasHash(e.SHA256) || l.HasPath(collection, folder) || l.HasPath(collection, folder+"/"+e.Path))
}

// mayReach reports whether a file of some folder may be listed.
func (l *List) mayReach(collection proof.Key, folder string) bool {
	for path := range l.paths[collection] {
		if strings.HasPrefix(path, tidy(folder)+"/") {
			return true
		}
	}
	return len(l.whole) > 0 || l.HasPath(collection, folder)
}

// rereadAfter is how soon a change of the deny file takes effect.
const rereadAfter = time.Second

// A Policy is what an operator has chosen to serve. A nil one serves everything.
type Policy struct {
	only []proof.Key
	path string
	log  *slog.Logger

	mu      sync.Mutex
	list    *List
	read    os.FileInfo // the file, as it was when it was last read
	checked time.Time
	warned  time.Time
	vetted  map[proof.Key]*vetting // for this list
}

// NewPolicy returns one that serves only some collections, if any are given, and heeds the deny file at a path, unless that is empty.
func NewPolicy(only []proof.Key, path string, log *slog.Logger) (p *Policy, err error) {
	if p = (&Policy{only: only, path: path, log: log}); path != "" {
		err = p.reread()
	}
	return p, err
}

func (p *Policy) reread() error {
	info, err := os.Stat(p.path)
	if err != nil || p.read != nil && os.SameFile(info, p.read) && info.Size() == p.read.Size() && info.ModTime().Equal(p.read.ModTime()) {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file", p.path)
	}
	file, err := os.ReadFile(p.path)
	if err != nil {
		return err
	}
	list, err := Parse(file)
	if err != nil {
		return fmt.Errorf("%s: %w", p.path, err)
	}
	for _, v := range p.vetted {
		v.stop()
	}
	p.list, p.read, p.vetted = list, info, make(map[proof.Key]*vetting)
	return nil
}

// List returns the deny file as it is now. While that cannot be read, the last good one stays in force.
func (p *Policy) List() *List {
	if p == nil || p.path == "" {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.checked) >= rereadAfter {
		p.checked = time.Now()
		before := p.list
		if err := p.reread(); err != nil && time.Since(p.warned) > time.Minute {
			p.warned = time.Now()
			p.log.Error("the deny file cannot be used, so its last good version stays in force", "error", err)
		} else if p.list != before {
			p.log.Info("the deny file has been read again")
		}
	}
	return p.list
}

// Admit returns nil if anything of a collection may be served.
func (p *Policy) Admit(collection proof.Key) error {
	if p != nil && len(p.only) > 0 && !slices.Contains(p.only, collection) {
		return ErrNotServed
	} else if l := p.List(); l != nil && l.whole[collection] {
		return ErrDenied
	}
	return nil
}

var addresses = regexp.MustCompile(`/(ip[46]|dns\w*)/[^\s\])"]+|\b\d{1,3}(\.\d{1,3}){3}(:\d+)?|\[[0-9a-fA-F:.%]*:[0-9a-zA-Z:.%]*\](:\d+)?|\blookup \S+`)

// WithoutAddresses returns the text of an error or a finding, which may say where a peer was sought, without that.
func WithoutAddresses(text string) string { return addresses.ReplaceAllString(text, "(an address)") }
