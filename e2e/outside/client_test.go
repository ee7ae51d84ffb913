package outside

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// A client carries out a call, and fills in what came back.
type client interface {
	do(c *call, data []byte)
}

const callTimeout = "3s"

func digest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data))[:16] }

var deletedAt = regexp.MustCompile(`deleted (?:at|before) revision (\d+\.\d+)`)

// noteTombstone turns "absent, because deleted" into a sighting of that revision.
func noteTombstone(c *call) {
	if m := deletedAt.FindStringSubmatch(c.Said); m != nil && c.Op == get && c.Code == absent {
		c.Revision, c.Content = parseRevision(m[1]), tombstone
	}
}

// verify has the offline verifier judge a proof against what a call sent or got.
func (n *network) verify(c *call, scratch string, proof, data []byte) {
	file := filepath.Join(scratch, "verified")
	os.WriteFile(file, data, 0o644)
	var v struct{ Verdict, Revision, Name, Collection string }
	r := lanternpost(scratch, proof, "verify", "--json", "--allow-unconfirmed", "--genesis", n.Genesis, "-", file)
	if r.decode(&v) != nil || !slices.Contains([]string{"anchored", "undated", "unanchored"}, v.Verdict) || v.Revision != c.Revision.String() || v.Name != c.Block || v.Collection != n.Collection {
		c.BadProof = r.String()
	}
	c.Verdict = v.Verdict
}

// A shell is a user of the command line, with a home and so floors of its own.
type shell struct {
	net   *network
	home  string
	flags []string
}

func (n *network) newShell() *shell {
	home, flags := n.newHome()
	key, err := os.ReadFile(filepath.Join(n.Home, "identity.key"))
	must(n.t, err)
	must(n.t, os.WriteFile(filepath.Join(home, "identity.key"), key, 0o600))
	return &shell{n, home, flags}
}

func (s *shell) do(c *call, data []byte) {
	proofFile, output := filepath.Join(s.home, "proof"), filepath.Join(s.home, "output")
	os.Remove(proofFile)
	os.Remove(output)
	args := append([]string{c.Op, c.Block, "--json", "--proof", proofFile, "--timeout", callTimeout}, s.flags...)
	add := func(wanted bool, more ...string) {
		if wanted {
			args = append(args, more...)
		}
	}
	add(c.Op == put, "-")
	add(c.Op == get, "-o", output)
	add(c.Strict, "--strict")
	add(c.IfAbsent, "--if-absent")
	add(c.If != none, "--if-revision", c.If.String())
	add(c.Want != none, "--revision", c.Want.String())

	c.Began = now()
	r := lanternpost(s.home, data, args...)
	c.Ended, c.Code, c.Said = now(), r.code, r.stderr
	noteTombstone(c)
	var answer struct {
		Revision   string
		Size       int
		Fresh, Gap bool

		Anchored, Undated, Unconfirmed, Forked bool
	}
	err := json.Unmarshal([]byte(r.stdout), &answer)
	if c.Gap = answer.Gap; c.Code != done {
		return
	}
	c.Revision, c.Fresh = parseRevision(answer.Revision), answer.Fresh
	if c.Op == get {
		data, _ = os.ReadFile(output)
		c.Content = digest(data)
	}
	c.Dubious, c.Caveat = c.Op == get && (answer.Forked || !answer.Anchored && !answer.Undated), r.caveat
	unconfirmed := !answer.Fresh && c.Want == none || answer.Unconfirmed || answer.Gap
	c.Unsure = c.Dubious && !answer.Forked && unconfirmed
	c.Doubtful = !beforeCaveats && c.Op == get && (unconfirmed || c.Dubious)
	if err != nil || answer.Size != len(data) {
		c.Code, c.Said = otherError, r.String()
	}
	proof, _ := os.ReadFile(proofFile)
	s.net.verify(c, s.home, proof, data)
}

// A browser is a user of the gateway. It keeps its floors itself, and sends them along.
type browser struct {
	net    *network
	floors map[string]revision
}

func (n *network) newBrowser() *browser { return &browser{n, map[string]revision{}} }

// through returns the network as the users of another gateway see it.
func (n *network) through(home string, flags ...string) *network {
	other := *n
	other.Home = home
	name := "gateway-" + filepath.Base(home)
	argv := []string{filepath.Join(bin, "lanternpost"), "gateway", "--home", home, "--genesis", n.Genesis, "--listen", "127.0.0.1:0"}
	process := n.spawn(name, append(argv, flags...))
	n.t.Cleanup(func() { process.Kill() })
	other.up = process
	eventually(n.t, "the gateway listens", func() error {
		log, _ := os.ReadFile(filepath.Join(n.dir, name+".log"))
		if other.Gateway = string(address.Find(log)); other.Gateway == "" {
			return fmt.Errorf("its log is %q", log)
		}
		_, err := os.Stat(filepath.Join(home, "gateway.token"))
		return err
	})
	return &other
}

var address = regexp.MustCompile(`http://127\.0\.0\.1:\d+`)

var exitCodes = map[int]int{200: done, 403: badInput, 404: absent, 412: conflict, 503: refused, 504: unknown, 507: badInput}

func (b *browser) do(c *call, data []byte) {
	headers := []string{b.net.authorization()}
	if c.IfAbsent {
		headers = append(headers, "If-None-Match: *")
	}
	if c.If != none {
		headers = append(headers, `If-Match: "`+c.If.String()+`"`)
	}
	query := ""
	if c.Want != none {
		query = "?revision=" + c.Want.String()
	} else if floor := b.floors[c.Block]; c.Op == get && floor != none {
		headers = append(headers, "Lanternpost-Min-Revision: "+floor.String())
	}
	if c.Strict {
		query = "?strict"
	} else if c.Replace {
		query = "?replace"
	}

	c.Began = now()
	r := b.net.request(strings.ToUpper(c.Op), b.net.blocks()+c.Block+query, data, headers...)
	c.Ended, c.Gap, c.Cause = now(), r.header.Get("Lanternpost-Gap") == "true", r.header.Get("Lanternpost-Cause")
	var documented bool
	if c.Code, documented = exitCodes[r.status]; !documented {
		c.Code = otherError
	}
	if c.Code != done {
		c.Said = r.String()
		noteTombstone(c)
	} else {
		c.Revision = parseRevision(strings.Trim(r.header.Get("ETag"), `"`))
		if c.Op == get {
			c.Content, c.Fresh = digest(r.body), r.header.Get("Lanternpost-Fresh") == "true"
			c.Dubious = r.header.Get("Lanternpost-Forked") == "true" || c.Fresh && r.header.Get("Lanternpost-Anchored") != "true"
		}
	}
	if b.floors[c.Block].before(c.Revision) {
		b.floors[c.Block] = c.Revision
	}
}

type response struct {
	status int // 0 if there was no answer
	header http.Header
	body   []byte
}

func (r response) String() string { return fmt.Sprintf("HTTP %d: %.300s", r.status, r.body) }

func (n *network) blocks() string { return "/v1/blocks/" + n.Collection + "/" }

func (n *network) authorization() string {
	token, _ := os.ReadFile(filepath.Join(n.Home, "gateway.token"))
	return "Authorization: Bearer " + strings.TrimSpace(string(token))
}

// request is for a caller that heeds the headers, and so allows caveats.
func (n *network) request(method, path string, body []byte, headers ...string) response {
	if method == "GET" || method == "HEAD" {
		path += map[bool]string{false: "?", true: "&"}[strings.Contains(path, "?")] + "allow-unconfirmed"
	}
	return n.plainRequest(method, path, body, headers...)
}

func (n *network) plainRequest(method, path string, body []byte, headers ...string) response {
	request, err := http.NewRequest(method, n.Gateway+path, bytes.NewReader(body))
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	answer, err := (&http.Client{Timeout: patience}).Do(request)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	defer answer.Body.Close()
	if body, err = io.ReadAll(answer.Body); err != nil {
		return response{body: []byte(err.Error())}
	}
	return response{answer.StatusCode, answer.Header, body}
}

// A gateway is paused, as by Ctrl-Z, while it is noting a floor. Commands that share its home
// may fail, but `--timeout` is "the longest that one call to the network may take".
func TestAPausedGatewayDoesNotHangTheCommandsOfItsHome(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	script{t, n, n.Home}.put("letter", "first draft")
	gateway := n.through(n.Home)
	var writers sync.WaitGroup
	var stop atomic.Bool
	defer writers.Wait()
	defer stop.Store(true)
	for i := range 8 {
		writers.Go(func() {
			for !stop.Load() {
				gateway.request("PUT", n.blocks()+fmt.Sprint("note", i), []byte("text"), n.authorization())
			}
		})
	}
	defer gateway.up.Signal(syscall.SIGCONT)
	for range 100 {
		gateway.up.Signal(syscall.SIGCONT)
		time.Sleep(50 * time.Millisecond)
		gateway.up.Signal(syscall.SIGSTOP)
		r := execute(20*time.Second, []string{"LANTERNPOST_HOME=" + n.Home}, nil, "lanternpost", "get", "letter", "--timeout", "2s")
		if r.code < 0 {
			t.Fatal("a read with a timeout of 2 s has not returned after 20")
		}
	}
}

// Every node is put back to a backup. However many peers are bad, "no read is below, or 'absent' after,
// a revision that the same client returned or saved before".
func TestARevisionThatAClientHasSavedIsNeverAbsentToIt(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner := script{t, n, n.Home}
	owner.put("letter", "first draft")
	n.whole("letter")
	restore := n.backUpWhole(n.Nodes...)
	saved := owner.put("letter", "fair copy")
	n.kill(n.Nodes...)
	restore()
	n.start(n.Nodes...)
	n.awaitStatus("the cohort has an open term", func(s status) bool { return s.State != degraded && s.InHandover == 0 })

	owner.exits(refused, "get", "letter")
	owner.exits(refused, "get", "letter", "--revision", saved)
}
