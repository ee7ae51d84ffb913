package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/gateway"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/markstest"
	"lanternpost.org/lanternpost/proof"
)

// ways makes the ways out of a stage that has the block "letter" and the folders "album" and "diary", and once had "gone" and "lost".
type ways struct {
	*testing.T
	stage         *markstest.Stage
	tree, gateway string
	letter, album proof.Revision
	diary         [2]proof.Revision
	timeout       time.Duration
}

const absent = "" // in place of what an answer must have in it

func newWays(t *testing.T, timeout time.Duration) *ways {
	w := &ways{T: t, stage: markstest.Start(t), tree: t.TempDir(), timeout: timeout}
	c, ctx := w.client(), t.Context()
	check(t, os.WriteFile(filepath.Join(w.tree, "page.txt"), []byte("Dear Ada"), 0o644))
	letter, err := c.Put(ctx, "letter", []byte("Dear Tom"), client.PutOptions{})
	check(t, err)
	album, err := archive.New(c, 0).Add(ctx, w.tree, "album", archive.AddOptions{})
	check(t, err)
	_, err = archive.New(c, 0).Add(ctx, w.tree, "lost", archive.AddOptions{})
	check(t, err)
	diary := t.TempDir()
	for i, day := range []string{"monday", "tuesday"} {
		check(t, os.WriteFile(filepath.Join(diary, day), []byte("Rain"), 0o644))
		f, err := archive.New(c, 0).Add(ctx, diary, "diary", archive.AddOptions{})
		check(t, err)
		w.diary[i] = f.Block.Revision
	}
	for _, name := range []string{"gone", "lost"} {
		_, err = c.Delete(ctx, name, client.PutOptions{})
		check(t, err)
	}
	served := w.client()
	server := httptest.NewServer(gateway.New(gateway.Config{
		Client: func(proof.Key) (*client.Client, error) { return served, nil }, Token: "secret", Timeout: timeout,
		Genesis: func(context.Context) (*proof.Genesis, error) { return w.stage.Genesis, nil },
		Pages:   http.NotFoundHandler(), Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(server.Close)
	w.letter, w.album, w.gateway = letter.Revision, album.Block.Revision, server.URL
	return w
}

func isSubject(name string) bool {
	return name == "letter" || name == "album" || name == "diary" || name == "gone" || name == "lost"
}

func (w *ways) client() *client.Client {
	n, err := client.Dial(client.Config{Genesis: w.stage.Genesis})
	check(w.T, err)
	w.Cleanup(func() { n.Close() })
	return n.Client(w.stage.Owner, nil)
}

// inGo is a call that returns its answer as text, which is empty if it has none.
func (w *ways) inGo(name, want string, call func(context.Context, *client.Client) (string, error)) markstest.Way {
	c := w.client()
	return markstest.Way{Name: name, ByNumber: strings.Contains(name, "by number"), Try: func() markstest.Outcome {
		ctx, cancel := client.WithTimeout(w.Context(), w.timeout)
		defer cancel()
		answer, err := call(ctx, c)
		o := markstest.Outcome{Marks: client.CaveatOf(err), Refused: errors.Is(err, client.ErrRefused), Said: fmt.Sprint(answer, err)}
		if caveat, ok := errors.AsType[client.Caveat](err); ok && !o.Refused {
			o.Marks = caveat
		}
		if want == absent {
			o.Right = errors.Is(err, client.ErrAbsent) && !o.Refused
			o.Plain = o.Right && o.Marks.Err() == nil
		} else {
			o.Plain, o.Right = err == nil, strings.Contains(answer, want)
		}
		return o
	}}
}

func (w *ways) get(name string, o client.GetOptions) func(context.Context, *client.Client) (string, error) {
	return func(ctx context.Context, c *client.Client) (string, error) {
		b, err := c.Get(ctx, name, o)
		if b == nil {
			return "", err
		}
		return string(b.Data), err
	}
}

func (w *ways) open(name string, o client.GetOptions) func(context.Context, *client.Client) (string, error) {
	return func(ctx context.Context, c *client.Client) (string, error) {
		f, err := archive.New(c, 0).Open(ctx, name, o)
		if f == nil {
			return "", err
		}
		return fmt.Sprint(f.Files, " file"), err
	}
}

// command is a run of the program in a new home. With --json its marks are taken from that, and otherwise from its words.
func (w *ways) command(want, line string) markstest.Way {
	args := strings.Fields(strings.NewReplacer("OUT", filepath.Join(w.TempDir(), "out"), "TREE", w.tree).Replace(line))
	args = append(args, "--home", w.stage.Home(w.T), "--collection", w.stage.Owner.Key().String(), "--timeout", w.timeout.String())
	return markstest.Way{Name: line, ByNumber: strings.Contains(line, "--revision"), Try: func() markstest.Outcome {
		var stdout, stderr bytes.Buffer
		cmd := exec.Command("lanternpost", args...)
		cmd.Stdout, cmd.Stderr = &stdout, &stderr
		_ = cmd.Run()
		code, out := cmd.ProcessState.ExitCode(), stdout.String()
		o := markstest.Outcome{Refused: code == 4, Marks: markstest.MarksIn(stderr.String()), Said: fmt.Sprintf("exit code %d: %s%s", code, out, &stderr)}
		if has := func(field string) bool { return strings.Contains(out, `"`+field+`":true`) }; strings.Contains(line, "--json") {
			o.Marks = client.Caveat{Unconfirmed: has("unconfirmed"), Gap: has("gap"), Forked: has("forked"), Unanchored: has("unanchored"), Unlisted: has("unlisted")}
			o.Marks.Undated = has("undated") && !strings.Contains(out, `"unconfirmed"`) && code == 9 // a read shows it without its being a caveat
		}
		if want == absent {
			o.Plain, o.Right = code == 3 && o.Marks.Err() == nil, code == 3
		} else {
			o.Plain, o.Right = code == 0, (code == 0 || code == 9) && strings.Contains(out, want)
		}
		return o
	}}
}

// surveys are the commands that ask the members what they have. An export keeps both sides of a fork, and needs no
// leases. "where" says who has just shown a revision, which is true whatever its marks, so its exit code does not show those.
func (w *ways) surveys() []markstest.Way {
	export, diff := w.command("exported", "export OUT"), w.command("tuesday", fmt.Sprint("diff diary ", w.diary[0], " ", w.diary[1]))
	export.ByNumber, export.AnyFork, diff.ByNumber = true, true, true
	all := []markstest.Way{export, diff, w.command("tuesday", "diff diary")}
	for line, want := range map[string]string{"where letter": "held by 4", "where letter --json": w.letter.String(), "where album": "0 files or listings are lost"} {
		where := w.command(want, line)
		all = append(all, markstest.Way{Name: line, Try: func() markstest.Outcome {
			o := where.Try()
			o.Plain = o.Plain && o.Marks.Err() == nil
			return o
		}})
	}
	return all
}

func (w *ways) send(method, path string) (status int, h http.Header, body string) {
	r, _ := http.NewRequest(method, w.gateway+strings.Replace(path, "ID", w.stage.Owner.Key().String(), 1), nil)
	if r.Header.Set("Authorization", "Bearer secret"); method == "PROPFIND" {
		r.Header.Set("Depth", "1")
	}
	reply, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, nil, err.Error()
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return reply.StatusCode, reply.Header, string(text)
}

// request is two ways: as it is, when a caveat must get it refused, and with leave to answer, when the headers must have the marks.
func (w *ways) request(want, method, path string) []markstest.Way {
	byNumber, allowed := strings.Contains(path, "revision="), path+"?allow-unconfirmed"
	if strings.Contains(path, "?") {
		allowed = path + "&allow-unconfirmed"
	}
	try := func(path string) markstest.Outcome {
		status, h, body := w.send(method, path)
		says := func(name, value string) bool { return h.Get("Lanternpost-"+name) == value }
		o := markstest.Outcome{Refused: status == http.StatusServiceUnavailable, Said: fmt.Sprint(status, h, body)}
		o.Right = want == absent && status == http.StatusNotFound || want != absent && status/100 == 2 && strings.Contains(body, want)
		o.Marks = client.Caveat{
			Unconfirmed: says("Unsure", "true") || says("Fresh", "false") && !byNumber, Gap: says("Gap", "true"),
			Forked: says("Forked", "true"), Unanchored: says("Anchored", "false") && says("Undated", "false"),
		}
		o.Plain = o.Right && (path != allowed || o.Marks.Err() == nil)
		return o
	}
	strict := markstest.Way{Name: method + " " + path, ByNumber: byNumber, Mute: true, Try: func() markstest.Outcome { return try(path) }}
	if method == "PROPFIND" { // whose callers read no headers
		return []markstest.Way{strict}
	}
	return []markstest.Way{strict, {Name: method + " " + allowed, ByNumber: byNumber, Try: func() markstest.Outcome { return try(allowed) }}}
}

// page is a listing for people, which must have the marks in its text.
func (w *ways) page(want, path string) markstest.Way {
	return markstest.Way{Name: "the page " + path, ByNumber: strings.Contains(path, "revision="), Try: func() markstest.Outcome {
		status, _, body := w.send("GET", path)
		marks := markstest.MarksIn(body)
		return markstest.Outcome{Plain: status == http.StatusOK && marks.Err() == nil, Right: strings.Contains(body, want), Refused: status == http.StatusServiceUnavailable, Marks: marks, Said: body}
	}}
}

// inTheRoom is a page of the reading room in Chromium.
func (w *ways) inTheRoom(b *tab, want, room, place string) markstest.Way {
	return markstest.Way{Name: "the room at " + place, ByNumber: strings.Contains(place, "revision="), Try: func() markstest.Outcome {
		b.call("Page.navigate", map[string]any{"url": "about:blank"}, nil)
		b.await(`location.href === "about:blank"`)
		b.call("Page.navigate", map[string]any{"url": "file://" + room + "#/" + w.stage.Owner.Key().String() + place}, nil)
		b.await(fmt.Sprintf(`document.querySelector(".problem") || document.querySelector("main")?.textContent.includes(%q)`, want))
		text := b.evaluate(`document.querySelector("main").textContent`)
		has := func(notices ...string) bool {
			return slices.ContainsFunc(notices, func(notice string) bool { return strings.Contains(text, notice) })
		}
		o := markstest.Outcome{Right: has(want), Refused: has("This cannot be had just now"), Said: text, Marks: client.Caveat{
			Unconfirmed: has("There may be a newer revision.", "is unconfirmed."), Gap: has("There is a gap."),
			Forked: has("There are two revisions with this number.", "a forked revision."), Unanchored: has("is unanchored.", "an unanchored revision."),
		}}
		o.Plain = o.Right && o.Marks.Err() == nil
		return o
	}}
}

func TestEveryStateShowsThroughEveryWayOut(t *testing.T) {
	slow.Test(t)
	for _, state := range markstest.Reads {
		t.Run(state.Name, func(t *testing.T) {
			t.Parallel()
			w := newWays(t, markstest.Timeout)
			w.stage.Enter(state, isSubject)
			letter, album := w.letter.String(), w.album.String()
			all := []markstest.Way{
				w.inGo("Get", "Dear Tom", w.get("letter", client.GetOptions{})),
				w.inGo("Get by number", "Dear Tom", w.get("letter", client.GetOptions{Revision: w.letter})),
				w.inGo("Get of a tombstone", absent, w.get("gone", client.GetOptions{})),
				w.inGo("Open", "1 file", w.open("album", client.GetOptions{})),
				w.inGo("Open by number", "1 file", w.open("album", client.GetOptions{Revision: w.album})),
				w.inGo("Open of a tombstone", absent, w.open("lost", client.GetOptions{})),
				w.inGo("Log", letter, func(ctx context.Context, c *client.Client) (revisions string, _ error) {
					log, err := c.Log(ctx, "letter")
					for _, b := range log {
						revisions += b.Revision.String()
					}
					return revisions, err
				}),
				w.inGo("List", "letter", func(ctx context.Context, c *client.Client) (string, error) {
					page, err := c.List(ctx, client.ListOptions{Prefix: "letter"})
					return fmt.Sprint(page), err
				}),
				w.inGo("List of a tombstone", "{[] ", func(ctx context.Context, c *client.Client) (string, error) {
					page, err := c.List(ctx, client.ListOptions{Prefix: "gone"})
					return fmt.Sprint(page), err
				}),
				w.inGo("Archive.List", "album", func(ctx context.Context, c *client.Client) (string, error) {
					list, err := archive.New(c, 0).List(ctx, false)
					return fmt.Sprint(list), err
				}),
				w.command("Dear Ada", "cat album/page.txt"),
				w.command("[]", "ls --blocks --prefix gone --json"),
				w.command("\n", "prune letter --dry-run --keep-from "+letter),
				w.page("album/", "/files/ID/?allow-unconfirmed"),
				w.page("page.txt", "/files/ID/album/?allow-unconfirmed"),
				w.page("page.txt", "/files/ID/album/?allow-unconfirmed&revision="+album),
			}
			for line, want := range map[string]string{
				"get letter -o OUT": letter, "get letter -o OUT --revision " + letter: letter, "get gone -o OUT": absent,
				"log letter": letter, "ls --blocks --prefix letter": letter,
				"ls": "album", "ls album": "page.txt", "ls album/none": absent, "ls lost": absent, "find page": "page.txt",
				"restore album OUT": album, "restore album OUT --revision " + album: album, "restore lost OUT": absent,
				"cat album/page.txt -o OUT": album, "receipt album -o OUT": album,
			} {
				all = append(all, w.command(want, line), w.command(want, line+" --json"))
			}
			for path, want := range map[string]string{
				"/v1/blocks/ID/letter": "Dear Tom", "/v1/blocks/ID/letter?revision=" + letter: "Dear Tom", "/v1/blocks/ID/gone": absent,
				"/v1/blocks/ID/letter?proof": "LPP", "/v1/blocks/ID/letter?log": letter,
				"/v1/names/ID?prefix=letter": letter, "/v1/names/ID?prefix=gone": `"blocks":[]`, "/v1/folders/ID": "album",
				"/files/ID/album/page.txt": "Dear Ada", "/files/ID/album/page.txt?revision=" + album: "Dear Ada",
				"/files/ID/album/none": absent, "/files/ID/lost/page.txt": absent,
				"/files/ID/": "album", "/files/ID/album/": "page.txt", "/files/ID/album/?format=tar": "Dear Ada",
			} {
				all = append(all, w.request(want, "GET", path)...)
			}
			for path, want := range map[string]string{"/files/ID/": "album", "/files/ID/album/": "page.txt", "/files/ID/lost/": absent} {
				all = append(all, w.request(want, "PROPFIND", path)...)
			}
			state.Check(t, append(all, w.surveys()...)...)
			room := filepath.Join(t.TempDir(), "room.html")
			userOf(t, w.stage.Home(t)).run("reading-room", "-o", room, "--gateway", w.gateway)
			b := browse(t, "file://"+room)
			for place, want := range map[string]string{
				"": "album", "/album/page.txt": "Dear Ada", "/album/page.txt?revision=" + album: "Dear Ada", "/album?history": "Revision " + album, "/lost": "This was withdrawn",
			} {
				state.CheckOne(t, w.inTheRoom(b, want, room, place))
			}
		})
	}
}

func TestAWriteThatIsUndatedOrUnlistedIsNoPlainSuccess(t *testing.T) {
	slow.Test(t)
	for _, state := range []markstest.State{markstest.InTime, markstest.Late} {
		t.Run(state.Name, func(t *testing.T) {
			t.Parallel()
			w := newWays(t, patience)
			w.stage.Enter(state, func(name string) bool { return isSubject(name) || strings.HasPrefix(name, "new") })
			saved := func(b *client.Block, err error) (string, error) { return fmt.Sprint("saved ", b != nil), err }
			put := func(query string) markstest.Way {
				return markstest.Way{Name: "PUT" + query, Try: func() markstest.Outcome {
					status, h, body := w.send("PUT", "/v1/blocks/ID/letter"+query)
					marks := client.Caveat{Undated: h.Get("Lanternpost-Undated") == "true"}
					return markstest.Outcome{
						Plain: status == http.StatusOK && (query == "" || !marks.Undated), Marks: marks, Said: fmt.Sprint(status, h, body),
						Right: h.Get("Lanternpost-Revision") != "" && (status == http.StatusOK || status == http.StatusGatewayTimeout && query == ""),
					}
				}}
			}
			for _, way := range []markstest.Way{
				w.inGo("Put", "saved true", func(ctx context.Context, c *client.Client) (string, error) {
					return saved(c.Put(ctx, "letter", nil, client.PutOptions{}))
				}),
				w.inGo("Delete", "saved true", func(ctx context.Context, c *client.Client) (string, error) {
					return saved(c.Delete(ctx, "gone", client.PutOptions{}))
				}),
				w.inGo("Add", "saved true", w.add("new in Go")),
				w.command("saved revision", "put letter TREE/page.txt"), w.command("revision", "put letter TREE/page.txt --json"),
				w.command("deleted at", "delete gone"),
				w.command("saved revision", "add TREE new1"), w.command("revision", "add TREE new2 --json"),
				put(""), put("?allow-unconfirmed"),
			} {
				state.CheckOne(t, way)
			}
		})
	}
	t.Run("unlisted", func(t *testing.T) {
		t.Parallel()
		w, state := newWays(t, patience), markstest.Unwritable
		w.stage.Enter(state, func(name string) bool { return name == "letter" || strings.HasPrefix(name, ".lanternpost/labels") })
		state.Newest.Unlisted = true
		for _, way := range []markstest.Way{w.inGo("Add", "saved true", w.add("new")), w.command("saved revision", "add TREE new1"), w.command("revision", "add TREE new2 --json")} {
			state.CheckOne(t, way)
		}
	})
}

func (w *ways) add(name string) func(context.Context, *client.Client) (string, error) {
	return func(ctx context.Context, c *client.Client) (string, error) {
		f, err := archive.New(c, 0).Add(ctx, w.tree, name, archive.AddOptions{})
		return fmt.Sprint("saved ", f != nil), err
	}
}
