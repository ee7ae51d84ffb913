package cli

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"
)

// stdoutHasFile is set once an output file has gone to standard output, where anything more would spoil it.
var stdoutHasFile bool

// print prints a result: as JSON, or as a line for people.
func (g *globals) print(result any, format string, args ...any) error {
	out := os.Stdout
	if stdoutHasFile {
		out = os.Stderr
	}
	if g.JSON {
		return json.NewEncoder(out).Encode(result)
	}
	_, err := fmt.Fprintf(out, format+"\n", args...)
	return err
}

// warn may be given a stranger's text, such as a file's name in the system's error.
func warn(format string, args ...any) {
	fmt.Fprintln(os.Stderr, "lanternpost:", harmless(fmt.Sprintf(format, args...)))
}

// harmless replaces what could do things to a terminal, apart from ending a line.
func harmless(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '\n' || unicode.IsGraphic(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

func (g *globals) logger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if g.JSON {
		return slog.New(slog.NewJSONHandler(newLogQueue(os.Stderr, `{"level":"WARN","msg":%q,"lines":%d}`), options))
	}
	return slog.New(slog.NewTextHandler(newLogQueue(os.Stderr, "level=WARN msg=%q lines=%d"), options))
}

// exact returns the bytes of a name that JSON cannot spell, since it is not UTF-8, or else nil.
func exact(name string) []byte {
	if utf8.ValidString(name) {
		return nil
	}
	return []byte(name)
}

// allExact returns the bytes of every name if JSON cannot spell one of them, or else nil.
func allExact(names []string) (all [][]byte) {
	if slices.ContainsFunc(names, func(name string) bool { return !utf8.ValidString(name) }) {
		for _, name := range names {
			all = append(all, []byte(name))
		}
	}
	return all
}

// jsonTime returns a time in UTC. If JSON cannot spell its year it returns the zero time, which is left out.
func jsonTime(t time.Time) time.Time {
	if t = t.UTC(); t.Year() < 0 || t.Year() > 9999 {
		return time.Time{}
	}
	return t
}

// columns lines up rows at their tabs.
func columns(rows []string) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, strings.Join(rows, "\n"))
	w.Flush()
	return text.String()
}

// printable quotes a stranger's name if it could do things to a terminal.
func printable(name string) string {
	if quoted := strconv.QuoteToGraphic(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}
