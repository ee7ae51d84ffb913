package outside

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// A gapAnswer is what a command printed with --json, whatever its exit code.
type gapAnswer struct {
	result
	Revision   string
	Gap, Fresh bool
}

// Every disk is lost at once. One old disk comes back before the write-off, and another after it.
func TestALossIsNeverPassedOffAsAbsentOrFresh(t *testing.T) {
	slow.EvenIfShort(t)
	n := startNetwork(t, 7)
	peers, scratch := n.withRole("peer"), t.TempDir()
	file, folder, output := filepath.Join(scratch, "in", "page"), filepath.Join(scratch, "in"), filepath.Join(scratch, "out")
	must(t, os.Mkdir(folder, 0o755))
	ask := func(args ...string) (a gapAnswer) { // as the owner, with no floors or routes
		s := n.newShell()
		a.result = lanternpost(s.home, nil, append(append(args, "--json", "--timeout", "2s"), s.flags...)...)
		json.Unmarshal([]byte(a.stdout), &a)
		return a
	}
	await := func(code int, gap bool, args ...string) (a gapAnswer) {
		t.Helper()
		eventually(t, strings.Join(args, " "), func() error {
			if a = ask(args...); a.code == refused && (code != refused || !a.Gap) {
				return errors.New(a.String())
			}
			return nil
		})
		if a.code != code || a.Gap != gap || strings.Contains(a.stderr, "gap in") != gap || gap && a.Fresh {
			t.Fatalf("%v: want exit %d and gap %v, have %v", args, code, gap, a)
		}
		return a
	}
	save := func(name, text string, gap bool, flags ...string) string {
		t.Helper()
		must(t, os.WriteFile(file, []byte(text), 0o644))
		return await(done, gap, append([]string{"put", name, file}, flags...)...).Revision
	}
	expectHTTP := func(path string, status int, gap string) {
		t.Helper()
		eventually(t, "the gateway answers for "+path, func() error {
			if r := n.request("GET", path, nil); r.status != status || r.header.Get("Lanternpost-Gap") != gap {
				return errors.New(r.String() + ", with Lanternpost-Gap: " + r.header.Get("Lanternpost-Gap"))
			}
			return nil
		})
		if r := n.plainRequest("GET", path, nil); gap == "true" && (r.status != 503 || r.header.Get("Lanternpost-Gap") != gap) {
			t.Errorf("a caller that allows no gap gets %v for %s", r, path)
		}
	}

	draft := save("letter", "draft", false)
	await(done, false, "add", folder, "album")
	n.whole("letter")
	n.whole("album")
	earlyDisks := n.backUp(peers[:3]...)
	save("letter", "final", false)
	original := save("deed", "original", false)
	await(done, false, "add", folder, "annex")
	n.whole("deed")
	lateDisk := n.backUp(peers[6])
	n.kill(peers...)
	n.wipe(peers...)
	earlyDisks()
	n.start(peers[:6]...) // until the last is back, it may have kept its disk

	await(refused, true, "get", "deed", "-o", output)
	await(refused, true, "put", "deed", file, "--if-absent")
	await(done, true, "get", "letter", "-o", output)

	n.start(peers[6])
	eventually(t, "the lost terms are written off", func() error {
		if a := ask("get", "deed", "-o", output); a.code != absent {
			return errors.New(a.String())
		}
		return nil
	})
	await(absent, true, "get", "deed", "-o", output)
	await(absent, true, "log", "deed")
	await(absent, true, "where", "deed")
	await(refused, true, "get", "deed", "-o", output, "--strict")
	await(refused, true, "get", "letter", "-o", output, "--strict")
	await(conflict, true, "put", "deed", file, "--if-revision", original)
	if a := await(done, true, "get", "letter", "-o", output); a.Revision != draft {
		t.Errorf("want the draft, have %v", a)
	}
	await(done, true, "where", "letter")
	await(done, true, "restore", "album", filepath.Join(scratch, "restored"))
	eventually(t, "the annex is missing", func() error {
		if a := ask("restore", "annex", filepath.Join(scratch, "restored")); a.code != absent || !a.Gap {
			return errors.New(a.String())
		}
		return nil
	})
	files := "/files/" + n.Collection + "/"
	expectHTTP(n.blocks()+"deed", 404, "true")
	expectHTTP(n.blocks()+"letter", 200, "true")
	expectHTTP(files, 200, "true")
	expectHTTP(files+"album/page", 200, "true")
	cited := "?revision=" + n.request("HEAD", files+"album/", nil).header.Get("Lanternpost-Revision")
	for _, path := range []string{files, files + "album/", files + "album/" + cited} {
		if r := n.request("GET", path, nil); !strings.Contains(string(r.body), "There is a gap") {
			t.Errorf("the listing %s does not mention the gap: %v", path, r)
		}
	}
	expectHTTP(files+"album/other", 404, "true")
	expectHTTP(files+"annex/page", 404, "true")

	usurper := save("deed", "usurper", true, "--if-absent")
	await(done, false, "get", "deed", "-o", output, "--strict")
	expectHTTP(n.blocks()+"deed", 200, "")

	n.kill(peers[6])
	lateDisk()
	n.start(peers[6])
	deed := n.blockID("deed")
	n.reported("the clash", func(f finding) bool {
		return f.Kind == "clash" && f.Block == deed && strings.Contains(f.Detail, `"deed"`) && strings.Contains(f.Detail, original)
	})
	eventually(t, "the original is read by its revision", func() error {
		if r := n.asStranger("get", "deed", "--revision", original); r.stdout != "original" {
			return errors.New(r.String())
		}
		return nil
	})
	if a := await(done, false, "get", "deed", "-o", output); a.Revision != usurper {
		t.Errorf("want the later revision, have %v", a)
	}
	await(done, true, "get", "letter", "-o", output) // a term later
}

// Three members burn. The stewards end the wait for them, and then accept the loss.
func TestAQuorumOfStewardsWritesOffAGapAndAcknowledgesIt(t *testing.T) {
	slow.EvenIfShort(t)
	n := startNetwork(t, 10)
	owner, file := script{t, n, n.Home}, filepath.Join(t.TempDir(), "letter")
	must(t, os.WriteFile(file, []byte("final"), 0o644))
	owner.exits(done, "put", "letter", file)
	n.kill(n.whole("letter")[:3]...)
	var now status
	look := func(what string, good func(status) bool) {
		n.awaitStatus(what, func(s status) bool { now = s; return good(s) })
	}
	look("a cohort is incomplete", func(s status) bool { return s.Incomplete > 0 && s.InHandover == 0 })
	n.vote(func() {}, "write-off", fmt.Sprint(now.Epoch))
	look("it is written off", func(s status) bool { return s.Incomplete == 0 && s.WriteOffs > 0 })
	n.vote(func() { n.awaitVerdict("damaged", "write-off") }, "acknowledge", fmt.Sprint(now.Epoch))
	look("all is well again", func(s status) bool { return s.State == "ok" })

	n.reported("the write-off", func(f finding) bool { return f.Kind == "write-off" && f.Acknowledged && !f.Resolved })
	if r := n.asStranger("get", "letter"); r.stdout != "final" || !strings.Contains(r.stderr, "gap in") {
		t.Errorf("the read does not tell of the gap: %v", r)
	}
}
