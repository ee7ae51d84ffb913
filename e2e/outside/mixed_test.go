package outside

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The mixed load adds everything that is built on reads and writes. To the rules for calls,
// `add` is a put of a folder, and `restore` and a path at the gateway are gets of it.
const (
	daybook = "daybook"     // the block that is pruned
	atlas   = "maps/atlas"  // the folder that keeps changing
	guide   = "maps/guides" // another, so that two adds meet in the list of folders
)

type mixedLoad struct {
	*load
	tenant *load // a collection with a quota

	mu        sync.Mutex
	inquiries []*inquiry
}

// startMixedLoad starts all the clients. A revocation is given so long to reach every peer that can vote.
// The earlier calls are judged with theirs.
func (n *network) startMixedLoad(lease time.Duration, earlier ...*call) *mixedLoad {
	m := &mixedLoad{tenant: n.withQuota("1MB").newRecord()}
	n.t.Cleanup(m.judge) // after that of the calls, which stops the clients
	m.load = n.startLoad()
	for _, c := range earlier {
		m.load.note(c)
	}
	m.also(n.newBrowser(), call{Client: "clerk", Op: put, Block: daybook}, 9000, 400*time.Millisecond)
	m.also(n.newBrowser(), call{Client: "daybook reader", Op: get, Block: daybook}, 0, 200*time.Millisecond)
	m.repeat(2*time.Second, m.pruner(n.newShell()))
	m.repeat(300*time.Millisecond, m.inquirer(n.newShell()))
	m.repeat(100*time.Millisecond, m.inquireOverHTTP)
	m.repeat(time.Second, m.archivist(n.newShell(), atlas))
	m.repeat(time.Second, m.archivist(n.newShell(), guide))
	m.repeat(time.Second, m.restorer(n.newShell()))
	m.repeat(100*time.Millisecond, m.visit)
	m.repeat(500*time.Millisecond, m.hasty(n.newShell()))
	m.repeat(3*time.Second, m.host(lease))
	m.repeat(150*time.Millisecond, m.spender())
	if !n.choosesRetention() { // the tenant's prunes then make room only through gc
		m.repeat(2*time.Second, func(int) { lanternpost(m.tenant.net.Home, nil, "gc", "--timeout", callTimeout) })
	}
	return m
}

func (m *mixedLoad) repeat(pause time.Duration, step func(turn int)) {
	m.clients.Go(func() {
		for turn := 1; !m.stopped.Load(); turn++ {
			step(turn)
			time.Sleep(rand.N(2 * pause))
		}
	})
}

func (m *mixedLoad) note(q *inquiry) {
	q.Metered = m.cramped.Load()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inquiries = append(m.inquiries, q)
}

// lately returns one of the last few saved writes of a block, or a call with no revision.
func (l *load) lately(block string, few int) *call {
	saved := slices.DeleteFunc(l.calls(), func(c *call) bool { return c.Block != block || !c.saved() })
	if len(saved) == 0 {
		return new(call)
	}
	return saved[len(saved)-1-rand.IntN(min(few, len(saved)))]
}

func (s *shell) run(args ...string) (r result, took span) {
	took.Began = now()
	r = lanternpost(s.home, nil, slices.Concat(args, []string{"--json", "--timeout", callTimeout}, s.flags)...)
	took.Ended = now()
	return r, took
}

// An item is any of the objects that the commands print.
type item struct {
	Name, Revision, Path, SHA256 string
	Fresh, Gap, Unconfirmed      bool
	Unlisted                     bool
	Cohort, Holders, Lost        []string
	Missing                      []struct{ Peer string }
}

// items reads a list of them, or a single one.
func items(text string) (list []item) {
	if json.Unmarshal([]byte(text), &list) != nil {
		list = make([]item, 1)
		json.Unmarshal([]byte(text), &list[0])
	}
	return list
}

// ask makes an inquiry by command.
func (m *mixedLoad) ask(s *shell, q *inquiry, args ...string) {
	r, took := s.run(args...)
	q.Client, q.span, q.Code, q.Said = s.home, took, r.code, r.stderr
	for _, it := range items(r.stdout) {
		q.take(it)
		q.Unconfirmed = q.Unconfirmed || it.Unconfirmed || q.Op == list && !it.Fresh
	}
	m.note(q)
}

func (q *inquiry) take(it item) {
	q.Gap, q.Cohort, q.Holders, q.Lost = q.Gap || it.Gap, it.Cohort, it.Holders, it.Lost
	for _, seat := range it.Missing {
		q.Missing = append(q.Missing, seat.Peer)
	}
	if it.Name != "" {
		q.Names = append(q.Names, it.Name)
	} else if r := parseRevision(it.Revision); r != none {
		q.Revisions = append(q.Revisions, r)
	}
}

func (m *mixedLoad) pruner(s *shell) func(int) {
	return func(int) {
		if keep := m.lately(daybook, 12).Revision; keep != none {
			m.ask(s, &inquiry{Op: prune, Block: daybook, Want: keep}, "prune", daybook, "--keep-from", keep.String())
		}
	}
}

var logged = append([]string{daybook, daybook, atlas}, busy...)

func (m *mixedLoad) inquirer(s *shell) func(int) {
	return func(turn int) {
		switch block := logged[rand.IntN(len(logged))]; turn % 5 {
		case 0:
			m.ask(s, &inquiry{Op: list}, "ls")
		case 1:
			m.ask(s, &inquiry{Op: where, Block: block}, "where", block)
		case 2:
			m.ask(s, &inquiry{Op: report}, "findings")
		default:
			m.ask(s, &inquiry{Op: history, Block: block}, "log", block)
		}
	}
}

func (m *mixedLoad) inquireOverHTTP(turn int) {
	q := &inquiry{Op: history, Block: logged[rand.IntN(len(logged))], Strict: rand.IntN(3) == 0}
	path := m.net.blocks() + q.Block + "?log"
	switch turn % 4 {
	case 0:
		q.Op, q.Block, path = list, "", "/v1/folders/"+m.net.Collection+"?"
	case 1, 2:
		q.Op, q.Block, q.Want, q.Strict = byNumber, daybook, m.lately(daybook, 16).Revision, false
		if path = m.net.blocks() + daybook + "?revision=" + q.Want.String(); q.Want == none {
			return
		}
	}
	if q.Strict {
		path += "&strict"
	}
	m.fetch(q, path)
}

// fetch makes an inquiry through the gateway.
func (m *mixedLoad) fetch(q *inquiry, path string) {
	q.Began = now()
	r := m.net.request("GET", path, nil)
	q.Client, q.Ended, q.Code, q.Gap = "gateway", now(), r.code(), r.header.Get("Lanternpost-Gap") == "true"
	q.Unconfirmed = q.Code == done && q.Op != byNumber && r.header.Get("Lanternpost-Fresh") != "true"
	switch {
	case q.Code != done:
		q.Said = r.String()
	case q.Op == byNumber:
		q.Content = digest(r.body)
	default:
		for _, it := range items(string(r.body)) {
			q.take(it)
		}
	}
	m.note(q)
}

func (r response) code() int {
	if code, documented := exitCodes[r.status]; documented {
		return code
	}
	return otherError
}

// A leaf is one thing in a folder.
type leaf struct {
	Mode fs.FileMode
	Time int64
	Data string
}

// tree returns an edition of a folder. Its page names it, and each edition has one more note than the last.
func tree(name string, edition int) map[string]leaf {
	when := time.Date(2020, 1, 1, 0, edition, 0, 0, time.UTC).UnixNano()
	north := make([]byte, 150_000)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, name, edition/3))).Read(north)
	leaves := map[string]leaf{
		"page":       {0o644, when, fmt.Sprint(name, " ", edition)},
		"empty":      {0o600, when + 1e9, ""},
		"maps":       {fs.ModeDir | 0o750, when + 2e9, ""},
		"maps/north": {0o755, when + 3e9, string(north)},
		"maps/link":  {fs.ModeSymlink, 0, fmt.Sprint("../note", edition)},
	}
	for i := range edition + 1 {
		leaves[fmt.Sprint("note", i)] = leaf{0o644, when, "a note"}
	}
	return leaves
}

func writeTree(dir, name string, edition int) error {
	err := cmp.Or(os.RemoveAll(dir), os.MkdirAll(filepath.Join(dir, "maps"), 0o750))
	leaves := tree(name, edition)
	for path, l := range leaves {
		if path = filepath.Join(dir, path); l.Mode.IsRegular() {
			err = cmp.Or(err, os.WriteFile(path, []byte(l.Data), l.Mode))
		} else if !l.Mode.IsDir() {
			err = cmp.Or(err, os.Symlink(l.Data, path))
		}
	}
	for path, l := range leaves {
		if path = filepath.Join(dir, path); l.Mode != fs.ModeSymlink {
			err = cmp.Or(err, os.Chmod(path, l.Mode.Perm()), os.Chtimes(path, time.Time{}, time.Unix(0, l.Time)))
		}
	}
	return err
}

func readTree(dir string) map[string]leaf {
	leaves := map[string]leaf{}
	filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == dir {
			return err
		}
		data, _ := os.ReadFile(path)
		l := leaf{info.Mode(), info.ModTime().UnixNano(), string(data)}
		if target, err := os.Readlink(path); err == nil {
			l = leaf{fs.ModeSymlink, 0, target}
		}
		leaves[path[len(dir)+1:]] = l
		return nil
	})
	return leaves
}

// editionIn returns the page of a restored folder, if all of the folder is as that edition was saved.
func editionIn(dir string) string {
	have := readTree(dir)
	want := tree(parsePage(have["page"].Data))
	for path, l := range want {
		if have[path] != l {
			return fmt.Sprintf("%q with a wrong %s", have["page"].Data, path)
		}
	}
	if len(have) != len(want) {
		return fmt.Sprintf("%q with more in it", have["page"].Data)
	}
	return have["page"].Data
}

func parsePage(page string) (name string, edition int) {
	fmt.Sscan(page, &name, &edition)
	return name, edition
}

// archivist saves new editions of one folder, and in between adds folders under new names.
func (m *mixedLoad) archivist(s *shell, folder string) func(int) {
	return func(turn int) {
		if turn%2 == 0 {
			m.add(s, fmt.Sprint(filepath.Base(folder), turn), 0)
		} else {
			m.add(s, folder, turn)
		}
	}
}

// rivals has two archivists add different editions of one folder at once, and then restores it.
func (m *mixedLoad) rivals(folder string) func(int) {
	shells := []*shell{m.net.newShell(), m.net.newShell()}
	return func(turn int) {
		var both sync.WaitGroup
		for i, s := range shells {
			both.Go(func() { m.add(s, folder, 2*turn+i) })
		}
		both.Wait()
		m.restore(shells[turn%2], &call{Op: get, Block: folder})
	}
}

func (m *mixedLoad) add(s *shell, name string, edition int) {
	source, receipt := s.home+".source", s.home+".receipt"
	c := &call{Client: s.home, Op: put, Block: name, Content: fmt.Sprint(name, " ", edition), Folder: true, OnParent: true}
	if err := writeTree(source, name, edition); err != nil {
		m.net.t.Error(err)
	}
	r, took := s.run("add", source, name, "--receipt", receipt)
	it := c.takeResult(r, took)
	if c.Unlisted = it.Unlisted; c.saved() {
		if v := lanternpost(s.home, nil, "verify", "--genesis", m.net.Genesis, receipt, source); v.code != done {
			c.BadProof = v.String()
		}
	}
	m.load.note(c)
}

// hasty gives its writes so little time, or interrupts them so soon, that they end at any step.
func (m *mixedLoad) hasty(s *shell) func(int) {
	source, limit := s.home+".source", 200*time.Millisecond
	return func(turn int) {
		name := fmt.Sprint("sketch", turn)
		c := &call{Client: s.home, Op: put, Block: name, Content: name + " 0", Folder: true}
		if err := writeTree(source, name, 0); err != nil {
			m.net.t.Error(err)
		}
		args := []string{"add", source, name}
		if turn%3 == 0 {
			c.Block, c.Content, c.Folder = busy[0], digest([]byte(c.Content)), false
			args = []string{"put", c.Block, filepath.Join(source, "page")}
		}
		args = slices.Concat(args, []string{"--json"}, s.flags)
		cut, began := time.Millisecond+rand.N(limit), now()
		var r result
		if turn%2 == 0 {
			r = lanternpost(s.home, nil, append(args, "--timeout", (cut/4).String())...)
		} else {
			r = interrupt(cut, s.home, args...)
		}
		if c.Unlisted = c.takeResult(r, span{began, now()}).Unlisted; c.saved() {
			limit -= limit / 8
		} else {
			limit = min(limit+limit/8, 2*time.Second)
		}
		m.load.note(c)
	}
}

// interrupt presses Ctrl-C after a while. Of a command that dies by it, the outcome is unknown.
// One that says no more than "interrupted" must have had no effect, like one that is refused.
func interrupt(after time.Duration, home string, args ...string) result {
	var stdout, stderr strings.Builder
	cmd := exec.Command(filepath.Join(bin, "lanternpost"), append(args, "--home", home)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Start(); err != nil {
		return result{code: -1, stderr: err.Error()}
	}
	defer time.AfterFunc(after, func() { cmd.Process.Signal(os.Interrupt) }).Stop()
	cmd.Wait()
	r := delivered(args, result{code: cmd.ProcessState.ExitCode(), stdout: stdout.String(), stderr: stderr.String()})
	if !cmd.ProcessState.Exited() {
		r.code = unknown
	} else if r.code == otherError && strings.Contains(r.stderr, "interrupted") {
		r.code = refused
	}
	return r
}

func (c *call) takeResult(r result, took span) (it item) {
	json.Unmarshal([]byte(r.stdout), &it)
	c.Began, c.Ended, c.Code, c.Said, c.Gap = took.Began, took.Ended, r.code, r.stderr, it.Gap
	if c.Code == done {
		c.Revision, c.Fresh = parseRevision(it.Revision), it.Fresh && c.Op == get
	}
	return it
}

func (m *mixedLoad) restorer(s *shell) func(int) {
	return func(turn int) {
		c := &call{Op: get, Block: []string{atlas, guide}[turn%2]}
		if turn%3 == 0 {
			c.Want = m.lately(c.Block, 100).Revision
		}
		m.restore(s, c)
	}
}

func (m *mixedLoad) restore(s *shell, c *call) {
	target := s.home + ".restored"
	os.RemoveAll(target)
	args := []string{"restore", c.Block, target}
	if c.Want != none {
		args = append(args, "--revision", c.Want.String())
	}
	if c.takeResult(s.run(args...)); c.Code == done {
		c.Content = editionIn(target)
	}
	c.Client, c.Folder = s.home, true
	m.load.note(c)
}

// visit asks the gateway for the note that a saved edition brought, and then for the page.
func (m *mixedLoad) visit(turn int) {
	folder := []string{atlas, guide}[turn%2]
	if saved := m.lately(folder, 1); saved.Revision != none {
		_, edition := parsePage(saved.Content)
		q := &inquiry{Op: aFile, Block: folder, Want: saved.Revision}
		q.Began = now()
		r := m.net.request("HEAD", fmt.Sprint("/files/", m.net.Collection, "/", folder, "/note", edition), nil)
		q.Ended, q.Code, q.Gap = now(), r.code(), r.header.Get("Lanternpost-Gap") == "true"
		m.note(q)
	}
	c := &call{Client: "visitor", Op: get, Block: folder, Strict: turn%3 == 0, Folder: true, Began: now()}
	r := m.net.request("GET", "/files/"+m.net.Collection+"/"+folder+"/page"+map[bool]string{true: "?strict"}[c.Strict], nil)
	c.Ended, c.Code, c.Gap = now(), r.code(), r.header.Get("Lanternpost-Gap") == "true"
	if c.Code == done {
		c.Revision, c.Content = parseRevision(r.header.Get("Lanternpost-Revision")), string(r.body)
		c.Fresh = r.header.Get("Lanternpost-Fresh") == "true"
	} else {
		c.Said = r.String()
	}
	m.load.note(c)
}

// host lets one guest after another write, revokes it, and has it try again once a lease has passed.
func (m *mixedLoad) host(lease time.Duration) func(int) {
	owner := m.net.newShell()
	return func(turn int) {
		s := &shell{m.net, fmt.Sprint(owner.home, ".guest", turn), owner.flags}
		key := strings.TrimSpace(lanternpost(s.home, nil, "key").stdout)
		granted := lanternpost(owner.home, nil, "grant", key, "--genesis", m.net.Genesis, "--timeout", callTimeout)
		if granted.code != done || lanternpost(s.home, nil, "accept", strings.TrimSpace(granted.stdout), "--genesis", m.net.Genesis).code != done {
			return
		}
		// A peer may not have heard of the grant yet, so these writes too may be rejected.
		var mayBeRejected atomic.Bool
		mayBeRejected.Store(true)
		write := func(outlawed bool) {
			m.call(guest{s, &mayBeRejected}, &call{Client: s.home, Op: put, Block: busy[rand.IntN(len(busy))], Outlawed: outlawed}, 300)
		}
		write(false)
		write(false)
		var racing sync.WaitGroup
		racing.Go(func() { write(false) })
		revoked := lanternpost(owner.home, nil, "revoke", key, "--timeout", callTimeout)
		if racing.Wait(); revoked.code != done {
			return
		}
		m.clients.Go(func() {
			for end := now() + lease*5/4; now() < end && !m.stopped.Load(); {
				time.Sleep(landing)
			}
			for i := 0; i < 3 && !m.stopped.Load(); i++ {
				write(true)
			}
		})
	}
}

// spender writes new blocks until its quota is spent, and then deletes and prunes the oldest.
func (m *mixedLoad) spender() func(int) {
	n := m.tenant.net
	s, b := n.newShell(), n.newBrowser()
	var kept []string
	return func(turn int) {
		c := &call{Client: "tenant", Op: put, Block: fmt.Sprint("crumb", turn), Metered: true}
		if m.tenant.call(b, c, 50_000); c.mayHaveHit() {
			kept = append(kept, c.Block)
		}
		if c.Code != badInput || len(kept) == 0 {
			return
		}
		gone := &call{Client: "tenant", Op: remove, Block: kept[0]}
		if m.tenant.call(b, gone, 0); gone.saved() {
			q := &inquiry{Op: prune, Block: gone.Block, Want: gone.Revision}
			if m.ask(s, q, "prune", gone.Block, "--keep-from", gone.Revision.String()); q.Code == done {
				kept = kept[1:]
			}
		}
	}
}

// allWorks waits until every kind of request that begins from now on has had an answer with no caveat.
func (m *mixedLoad) allWorks(when string) {
	m.net.t.Helper()
	since := now()
	m.works(when)
	eventually(m.net.t, "everything works "+when, func() error {
		// On a machine so slow that an absence outlasts the write-off, the list of folders rightly keeps a gap.
		var findings []finding
		m.net.asStranger("findings", "--json").decode(&findings)
		writtenOff := slices.ContainsFunc(findings, isWriteOff) && m.mayWriteOff()
		lacking := map[string]any{history: nil, list: nil, where: nil, prune: nil, byNumber: nil, aFile: nil, put: nil, get: nil}
		note := func(op string, worked bool, call any) {
			if _, lacks := lacking[op]; worked {
				delete(lacking, op)
			} else if lacks {
				lacking[op] = call
			}
		}
		for _, c := range m.calls() {
			if c.Began > since && c.Folder && c.Client != "visitor" {
				note(c.Op, c.saved() || c.Fresh, *c)
			}
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, q := range m.inquiries {
			if q.Began > since {
				note(q.Op, q.worked(writtenOff), *q)
			}
		}
		if len(lacking) > 0 {
			return fmt.Errorf("the last tries were %+v", lacking)
		}
		return nil
	})
}

// finish ends the load, and reads back what was saved since a moment, and what was said not to be.
func (m *mixedLoad) finish(since time.Duration) {
	t, reader := m.net.t, m.net.newShell()
	m.stopped.Store(true)
	m.clients.Wait()
	for _, c := range m.calls() {
		switch {
		case c.Folder && c.saved() && c.Began >= since:
			eventually(t, c.Content+" survives", func() error {
				read := &call{Op: get, Block: c.Block, Want: c.Revision}
				if m.restore(reader, read); read.Content != c.Content {
					return fmt.Errorf("%+v", read)
				}
				return nil
			})
		case c.Folder && c.isWrite() && !c.mayHaveHit():
			m.restore(reader, &call{Op: get, Block: c.Block})
		case c.Block == daybook && c.saved():
			m.fetch(&inquiry{Op: byNumber, Block: daybook, Want: c.Revision}, m.net.blocks()+daybook+"?revision="+c.Revision.String())
		}
	}
	for _, c := range m.tenant.calls() {
		if c.Op == put {
			m.tenant.call(m.tenant.net.newBrowser(), &call{Client: "auditor", Op: get, Block: c.Block}, 0)
		}
	}
	m.ask(reader, &inquiry{Op: list}, "ls")
	m.load.finish(since)
}

func (m *mixedLoad) judge() {
	if m.load == nil {
		return
	}
	t := m.net.t
	var lines bytes.Buffer
	for _, q := range m.inquiries {
		json.NewEncoder(&lines).Encode(q)
		for _, peer := range m.net.withRole("peer") {
			if peer.wasOut(q.span) {
				q.Out = append(q.Out, peer.ID)
			}
		}
	}
	must(t, os.WriteFile(filepath.Join(m.net.dir, "inquiries.jsonl"), lines.Bytes(), 0o644))
	covered, broken := judgeInquiries(m.inquiries, m.record)
	outcomes := map[string]int{}
	for _, q := range m.inquiries {
		outcomes[fmt.Sprint(q.Op, "/", q.Code)]++
	}
	for _, c := range m.record {
		if c.Folder {
			outcomes[fmt.Sprint("folder ", c.Op, "/", c.Code)]++
		}
	}
	t.Logf("%d inquiries; by exit code %v; by rule %v", len(m.inquiries), outcomes, covered)
	tallied.count("other requests", len(m.inquiries))
	for _, rule := range inquiryRules {
		if rule.reach < m.faults {
			continue
		}
		bad := broken[rule.name]
		if tallied.add(rule.name, covered[rule.name], len(bad)); len(bad) > 0 {
			t.Errorf("%d inquiries broke %q, first %.1500s", len(bad), rule.name, fmt.Sprintf("%+v", bad[0]))
		}
	}
}
