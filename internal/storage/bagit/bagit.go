// Package bagit checks bags, and makes their tag files. See RFC 8493, and journal/bags.md.
package bagit

import (
	"bufio"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	// Declaration is the file that makes a folder a bag.
	Declaration = "bagit.txt"
	// Payload is the folder of a bag that has its content.
	Payload = "data"

	// maxFaults is how many an error names.
	maxFaults = 20
)

var (
	// ErrCorrupt reports a bag that is incomplete, malformed, or differs from its manifests.
	ErrCorrupt = errors.New("the bag is corrupt")
	// ErrUnchecked reports one that uses an algorithm or an encoding which is not known here.
	ErrUnchecked = errors.New("the bag cannot be checked")
)

var algorithms = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
	"sha3256": func() hash.Hash { return sha3.New256() }, "sha3512": func() hash.Hash { return sha3.New512() },
}

// A Bag is the plain files of one, by their paths from its top.
type Bag struct {
	Sizes map[string]int64
	Open  func(path string) (io.ReadCloser, error) // it is called concurrently
}

// A claim is one line of a manifest.
type claim struct{ manifest, algorithm, sum string }

type checker struct {
	Bag
	encoding encoding.Encoding
	composed map[string]string // the paths, by their form with accents composed
	claims   map[string][]claim

	mu     sync.Mutex
	faults []string
}

func (c *checker) fault(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = append(c.faults, fmt.Sprintf(format, args...))
}

func (c *checker) verdict() error {
	if len(c.faults) == 0 {
		return nil
	}
	slices.Sort(c.faults)
	text := strings.Join(c.faults[:min(len(c.faults), maxFaults)], "\n")
	if len(c.faults) > maxFaults {
		text += fmt.Sprintf("\nand %d more", len(c.faults)-maxFaults)
	}
	return fmt.Errorf("%w:\n%s", ErrCorrupt, text)
}

var manifestName = regexp.MustCompile(`^(tag)?manifest-([^/]+)\.txt$`)

// Check reads each file that a manifest lists, once, and returns their SHA-256 hashes if the bag is complete and valid.
func (b Bag) Check(ctx context.Context) (map[string][sha256.Size]byte, error) {
	c := &checker{Bag: b, encoding: unicode.UTF8, composed: make(map[string]string), claims: make(map[string][]claim)}
	for name := range b.Sizes {
		c.composed[norm.NFC.String(name)] = name
	}
	declared, err := c.labels(Declaration)
	if err != nil {
		return nil, err
	}
	version, charset := declared["bagit-version"], declared["tag-file-character-encoding"]
	if version == "" || charset == "" {
		return nil, fmt.Errorf("%w: %s lacks its version or its encoding", ErrCorrupt, Declaration)
	} else if c.encoding, _ = ianaindex.IANA.Encoding(strings.Replace(strings.ToUpper(charset), "UTF8", "UTF-8", 1)); c.encoding == nil {
		return nil, fmt.Errorf("%w: its encoding is %.40q", ErrUnchecked, charset)
	}
	var manifests []string // of the payload
	for _, name := range slices.Sorted(maps.Keys(b.Sizes)) {
		if m := manifestName.FindStringSubmatch(name); m != nil {
			if err := c.readManifest(name, strings.NewReplacer("-", "", "_", "").Replace(strings.ToLower(m[2])), m[1] == ""); err != nil {
				return nil, err
			} else if m[1] == "" {
				manifests = append(manifests, name)
			}
		}
	}
	if len(manifests) == 0 {
		return nil, fmt.Errorf("%w: it has no manifest-ALGORITHM.txt", ErrCorrupt)
	}
	bytes, files := c.checkComplete(manifests, !strings.HasPrefix(version, "0."))
	if err := c.verdict(); err != nil {
		return nil, err // with no wait for hashes
	}
	sums, err := c.hashAll(ctx) // which names the file that a wrong Payload-Oxum only hints at
	return sums, cmp.Or(err, c.checkOxum(bytes, files), c.verdict())
}

// lines visits those of a tag file that are not blank.
func (c *checker) lines(name string, visit func(number int, line string)) error {
	file, err := c.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := transform.Transformer(c.encoding.NewDecoder())
	if c.encoding == unicode.UTF8 { // tools write a name's own bytes
		decoder = transform.Nop
	}
	const maxLineBytes = 1 << 20
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(decoder)))
	lines.Buffer(nil, maxLineBytes)
	lines.Split(splitLines)
	for n := 1; lines.Scan(); n++ {
		if strings.TrimSpace(lines.Text()) != "" {
			visit(n, lines.Text())
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%w: %s is not text", ErrCorrupt, name)
	}
	return lines.Err()
}

// splitLines is [bufio.ScanLines] for lines that may also end with a carriage return alone.
func splitLines(data []byte, atEnd bool) (int, []byte, error) {
	if i := slices.IndexFunc(data, func(b byte) bool { return b == '\r' || b == '\n' }); i >= 0 && i+1 < len(data) && data[i] == '\r' && data[i+1] != '\n' {
		return i + 1, data[:i], nil
	}
	return bufio.ScanLines(data, atEnd)
}

// labels returns the values in a tag file, by their labels in small letters.
func (c *checker) labels(name string) (map[string]string, error) {
	values := make(map[string]string)
	return values, c.lines(name, func(_ int, line string) {
		if label, value, ok := strings.Cut(line, ":"); ok && line[0] != ' ' && line[0] != '\t' { // those go on from the last
			values[strings.ToLower(strings.TrimSpace(label))] = strings.TrimSpace(value)
		}
	})
}

var manifestLine = regexp.MustCompile(`^[ \t]*(\\?)([0-9a-fA-F]+)[ \t]+`)

func (c *checker) readManifest(name, algorithm string, ofPayload bool) error {
	if algorithms[algorithm] == nil {
		return fmt.Errorf("%w: %q is by an algorithm that is not known here", ErrUnchecked, name)
	}
	digits := 2 * algorithms[algorithm]().Size()
	return c.lines(name, func(n int, line string) {
		m := manifestLine.FindStringSubmatch(line)
		if m == nil || len(m[2]) != digits {
			c.fault("line %d of %s is not %d hexadecimal digits, a space and a path: %.80q", n, name, digits, line)
			return
		}
		listed := line[len(m[0]):]
		if m[1] != "" { // sha256sum has escaped it
			listed = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r").Replace(listed)
		}
		switch file := c.find(listed); {
		case file == "":
			c.fault("%q is in %s, but is missing, is left out, or is no plain file", listed, name)
		case ofPayload && !isPayload(file):
			c.fault("%q is in %s, but not in %s/", listed, name, Payload)
		default:
			c.claims[file] = append(c.claims[file], claim{name, algorithm, strings.ToLower(m[2])})
		}
	})
}

func isPayload(name string) bool { return strings.HasPrefix(name, Payload+"/") }

var unescape = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r", "%25", "%")

// find returns the file that a manifest means, or nothing. Tools differ in how they write a path, and its hash will show if this is wrong.
func (c *checker) find(listed string) string {
	listed = strings.TrimPrefix(listed, "*") // as sha256sum -b writes it
	for _, name := range []string{unescape.Replace(listed), listed, strings.ReplaceAll(listed, `\`, "/"), strings.TrimRight(listed, " \t")} {
		name = path.Clean(name)
		if _, there := c.Sizes[name]; there {
			return name
		} else if name, there := c.composed[norm.NFC.String(name)]; there {
			return name
		}
	}
	return ""
}

// checkComplete wants each file of the payload in some manifest, or from version 1.0 on in all.
func (c *checker) checkComplete(manifests []string, inAll bool) (bytes, files int64) {
	for name, size := range c.Sizes {
		if !isPayload(name) {
			continue
		}
		bytes, files = bytes+size, files+1
		lacking := slices.DeleteFunc(slices.Clone(manifests), func(manifest string) bool {
			return slices.ContainsFunc(c.claims[name], func(line claim) bool { return line.manifest == manifest })
		})
		if len(lacking) == len(manifests) || inAll && len(lacking) > 0 {
			c.fault("%q is not in %s", name, lacking[0])
		}
	}
	return bytes, files
}

func (c *checker) checkOxum(bytes, files int64) error {
	if _, there := c.Sizes[Info]; !there {
		return nil
	}
	info, err := c.labels(Info)
	if oxum, given := info["payload-oxum"]; given {
		first, second, _ := strings.Cut(oxum, ".")
		saidBytes, bad := strconv.ParseInt(first, 10, 64)
		if saidFiles, worse := strconv.ParseInt(second, 10, 64); bad != nil || worse != nil || saidBytes != bytes || saidFiles != files {
			c.fault("the Payload-Oxum in %s is %.40q, but %s/ has %d bytes in %d files", Info, oxum, Payload, bytes, files)
		}
	}
	return err
}

func (c *checker) hashAll(ctx context.Context) (map[string][sha256.Size]byte, error) {
	sums := make(map[string][sha256.Size]byte)
	reads, running := errgroup.WithContext(ctx)
	reads.SetLimit(min(runtime.GOMAXPROCS(0), 4)) // more would only make a disk seek
	for _, name := range slices.Sorted(maps.Keys(c.claims)) {
		if running.Err() != nil {
			break
		}
		reads.Go(func() error {
			sum, err := c.hash(running, name)
			c.mu.Lock()
			defer c.mu.Unlock()
			sums[name] = sum
			return err
		})
	}
	return sums, cmp.Or(reads.Wait(), context.Cause(ctx))
}

var buffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

func (c *checker) hash(ctx context.Context, name string) (sum [sha256.Size]byte, _ error) {
	hashes := map[string]hash.Hash{"sha256": sha256.New()}
	for _, line := range c.claims[name] {
		hashes[line.algorithm] = algorithms[line.algorithm]()
	}
	file, err := c.Open(name)
	if err != nil {
		return sum, err
	}
	defer file.Close()
	buffer := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	for n := 0; err != io.EOF; {
		if n, err = file.Read(buffer[:]); err != nil && err != io.EOF || ctx.Err() != nil {
			return sum, cmp.Or(context.Cause(ctx), err)
		}
		for _, h := range hashes {
			h.Write(buffer[:n])
		}
	}
	for _, line := range c.claims[name] {
		if hex.EncodeToString(hashes[line.algorithm].Sum(nil)) != line.sum {
			c.fault("%q differs from %s", name, line.manifest)
		}
	}
	return [sha256.Size]byte(hashes["sha256"].Sum(nil)), nil
}
