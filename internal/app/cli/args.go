package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/proof"
)

// A revision is an argument that names one. Unlike proof.Revision it cannot be
// given as zero, which would silently mean "any".
type revision struct{ proof.Revision }

func (r *revision) UnmarshalText(text []byte) error {
	err := r.Revision.UnmarshalText(bytes.Trim(text, "\" \t\r\n")) // an ETag has quotes
	if err == nil && r.IsZero() {
		return errors.New("revisions start at 1.1")
	}
	return err
}

// A size is a number of bytes, written as 500, 20MB or 1.5GiB.
type size int64

func (s size) String() string { return humanize.IBytes(uint64(s)) }

func (s *size) UnmarshalText(text []byte) error {
	n, err := pasted.Size(string(text))
	*s = size(n)
	return err
}

// A bandwidth is a size for each second.
type bandwidth size

// inBits matches the units in which lines are sold, such as Mb, Mbps and Mbit/s. The first would pass for eight times as much.
var inBits = regexp.MustCompile(`[KMGT]i?b$|b/s$|(?i:bps|bit)`)

func (b *bandwidth) UnmarshalText(text []byte) error {
	if inBits.Match(bytes.TrimSpace(text)) {
		return fmt.Errorf("bad bandwidth %q: that unit may mean bits; give bytes a second, as in 1.25MB for 10 Mbit/s", text)
	}
	return (*size)(b).UnmarshalText(bytes.TrimSuffix(bytes.TrimSpace(text), []byte("/s")))
}

// A quota is a size that cannot be given as zero, which would mean no limit.
type quota size

func (q *quota) UnmarshalText(text []byte) error {
	err := (*size)(q).UnmarshalText(text)
	if err == nil && *q == 0 {
		return errors.New("a quota must be above zero")
	}
	return err
}

// duration takes a length of time as Go writes it, such as 1.5h, or with days, weeks and years too, such as 30d.
func duration(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	d, err := time.ParseDuration(text)
	if long, longErr := model.ParseDuration(text); longErr == nil {
		d, err = time.Duration(long), nil
	}
	if err != nil {
		return fmt.Errorf("bad duration %q: want a number and a unit, such as 10s, 1.5h or 30d", text)
	}
	target.SetInt(int64(d))
	return nil
}

// exactString takes an argument byte for byte, but for the ~ that begins a local path.
// Kong's own mapper mends invalid UTF-8, which would turn one name into another.
func exactString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	text := token.String()
	if err == nil && isLocalPath(ctx.Value) {
		text, err = expandTilde(text)
	}
	target.SetString(text)
	return err
}

// isLocalPath goes by what the help calls a value.
func isLocalPath(v *kong.Value) bool {
	return slices.Contains([]string{"DIR", "FILE", "OUT", "PROOF", "INVITATION"}, cmp.Or(v.Tag.PlaceHolder, strings.ToUpper(v.Name)))
}

// expandTilde does what shells leave undone in --home=~/peer, and within quotes.
// A folder that is really named ~ comes first, since earlier releases made one, and it may hold a key.
func expandTilde(path string) (string, error) {
	if first, _, _ := strings.Cut(filepath.ToSlash(path), "/"); first != "~" {
		return path, nil
	} else if _, err := os.Lstat(first); err == nil {
		return path, nil
	}
	dir, err := os.UserHomeDir()
	return dir + path[1:], err
}

// pastedKey takes an id with whatever spaces and line breaks have come along with it.
func pastedKey(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("id", &text); err != nil {
		return err
	}
	key := new(proof.Key)
	if err := key.UnmarshalText([]byte(pasted.Word(text))); err != nil {
		return err
	}
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.ValueOf(key))
	} else {
		target.Set(reflect.ValueOf(*key))
	}
	return nil
}

// newParser returns a parser that takes values as the functions above do.
func newParser(grammar any, options ...kong.Option) *kong.Kong {
	return kong.Must(grammar, append(options, kong.Vars{"version": version()},
		kong.KindMapper(reflect.String, kong.MapperFunc(exactString)),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(duration)),
		kong.TypeMapper(reflect.TypeFor[proof.Key](), kong.MapperFunc(pastedKey)),
		kong.TypeMapper(reflect.TypeFor[*proof.Key](), kong.MapperFunc(pastedKey)))...)
}

// multiaddrs takes each address as HOST:PORT or as a multiaddr.
func multiaddrs(addrs []string) ([]string, error) {
	var all []string
	for _, addr := range addrs {
		if strings.HasPrefix(addr, "/") {
			all = append(all, addr)
			continue
		}
		some, err := transport.Multiaddrs(addr)
		if err != nil {
			return nil, badInput("%w", err)
		}
		all = append(all, some...)
	}
	return all, nil
}

// openInput opens a file, or stdin for "-".
func openInput(path string) (io.ReadCloser, error) {
	if stdinWasClosed() && (path == "-" || namesStdin(path)) {
		return nil, badInput("standard input is closed; if you mean no bytes, name %s as the file", os.DevNull)
	} else if path != "-" {
		return os.Open(path)
	}
	return io.NopCloser(os.Stdin), nil
}

// stdinWasClosed knows the stand-in that Go's runtime opens, which is the null device, open for writing too. A shell opens it only for reading.
func stdinWasClosed() bool {
	stdin, _ := os.Stdin.Stat()
	null, _ := os.Stat(os.DevNull)
	flags, err := unix.FcntlInt(uintptr(unix.Stdin), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_ACCMODE == unix.O_RDWR && os.SameFile(stdin, null)
}

// readAtMost stops one byte past limit, which is enough to tell that there is too much.
func readAtMost(path string, limit int64) ([]byte, error) {
	f, err := openInput(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit+1))
}
