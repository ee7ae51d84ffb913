package outside

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

const mib = 1 << 20

// A script runs commands in one home, and expects what the documents say.
type script struct {
	*testing.T
	net  *network
	home string
}

func (s script) exits(code int, args ...string) result {
	s.Helper()
	r := lanternpost(s.home, nil, args...)
	if r.code != code || code != done && r.stderr == "" || strings.Contains(r.stderr, "goroutine ") {
		s.Fatalf("%.200q: want exit %d, have %v", args, code, r)
	}
	return r
}

// answers runs a command with --json, and expects these fields.
func (s script) answers(fields string, args ...string) (object map[string]any) {
	s.Helper()
	must(s.T, s.exits(done, append(args, "--json")...).decode(&object))
	hasFields(s.T, object, fields)
	return object
}

func hasFields(t *testing.T, object any, fields string) {
	t.Helper()
	for _, field := range strings.Fields(fields) {
		if object, _ := object.(map[string]any); object[field] == nil {
			t.Errorf("no %q in %.500s", field, fmt.Sprint(object))
		}
	}
}

func (s script) file(name string, data []byte) string {
	path := filepath.Join(s.net.dir, name)
	must(s.T, os.MkdirAll(filepath.Dir(path), 0o755))
	must(s.T, os.WriteFile(path, data, 0o644))
	return path
}

func (s script) read(path string) []byte {
	data, err := os.ReadFile(path)
	must(s.T, err)
	return data
}

func (s script) put(name, text string, flags ...string) (revision string) {
	s.Helper()
	answer := s.answers("revision size", append([]string{"put", name, s.file("input", []byte(text))}, flags...)...)
	s.equal(answer["size"], float64(len(text)))
	return answer["revision"].(string)
}

func (s script) equal(have, want any) {
	s.Helper()
	if have != want {
		s.Errorf("have %.300s, want %.300s", fmt.Sprint(have), fmt.Sprint(want))
	}
}

func (s script) responds(status int, method, path string, body []byte, headers ...string) response {
	s.Helper()
	r := s.net.request(method, path, body, headers...)
	if r.status != status {
		s.Errorf("%s %.150s %q: want %d, have %v", method, path, headers, status, r)
	}
	return r
}

func TestTheInterfaceIsAsDocumented(t *testing.T) {
	slow.EvenIfShort(t)
	n := startNetwork(t, 7)
	for _, part := range []struct {
		name string
		run  func(script)
	}{
		{"help", help}, {"blocks", blocks}, {"bad input", badInputs}, {"proofs", proofs},
		{"health", health}, {"folders", folders}, {"gateway", gateway}, {"stopped", stopped},
	} {
		t.Run(part.name, func(t *testing.T) { part.run(script{t, n, n.Home}) })
	}
}

func help(s script) {
	for _, command := range strings.Fields("up put get log verify where findings status add restore ls peer steward gateway") {
		s.equal(strings.Contains(s.exits(done, command, "--help").stdout, "--json"), true)
	}
	for _, node := range s.net.Nodes {
		s.equal(filepath.IsAbs(node.Dir) && filepath.IsAbs(node.Argv[0]) && alive(node.process), true)
	}
	s.equal(len(s.net.withRole("steward")), 4)
	s.equal(len(s.net.withRole("peer")), 7)
}

func blocks(s script) {
	first := s.put("letter", "draft", "--if-absent")
	second := s.put("letter", "fair copy", "--if-revision", first)
	input, output := s.file("input", []byte("late")), s.file("output", nil)
	s.exits(conflict, "put", "letter", input, "--if-absent")
	s.exits(conflict, "put", "letter", input, "--if-revision", first)
	s.exits(conflict, "put", "nothing", input, "--if-revision", first)

	answer := s.answers("revision size fresh anchored forked gap", "get", "letter", "-o", output, "--strict")
	s.equal(fmt.Sprint(answer), "map[anchored:true forked:false fresh:true gap:false revision:"+second+" size:9]")
	s.equal(string(s.read(output)), "fair copy")
	s.equal(s.exits(done, "get", "letter", "--revision", first).stdout, "draft")
	s.equal(s.net.asStranger("get", "letter").stdout, "fair copy")

	var log []struct {
		Revision string
		Size     int
	}
	must(s.T, s.exits(done, "log", "letter", "--json").decode(&log))
	s.equal(fmt.Sprint(log), fmt.Sprintf("[{%s 9} {%s 5}]", second, first))

	for _, command := range []string{"get", "log", "where", "ls"} {
		s.equal(s.exits(absent, command, "nothing").stdout, "")
	}
	s.exits(absent, "get", "letter", "--revision", "1.1", "-o", output)
	s.equal(string(s.read(output)), "fair copy")

	for name, text := range map[string]string{"empty": "", "full": strings.Repeat("x", mib), "../a//b é?#%/": "odd"} {
		s.put(name, text)
		s.equal(s.exits(done, "get", name).stdout, text)
	}
	var together sync.WaitGroup // in one home
	for i := range 6 {
		together.Go(func() { s.equal(lanternpost(s.home, []byte{1}, "put", fmt.Sprint("together", i), "-").code, done) })
	}
	together.Wait()
	s.exits(done, "delete", "empty")
	s.exits(absent, "get", "empty")
	s.put("empty", "again", "--if-absent")
}

func badInputs(s script) {
	kept := s.put("kept", "as it was")
	input := s.file("input", []byte("text"))
	for _, args := range [][]string{
		{"no-such-command"},
		{"put", "kept"},
		{"put", "kept", s.file("large", make([]byte, mib+1))},
		{"put", "kept", input + ".missing"},
		{"put", "kept", input, "--if-revision", ""},
		{"put", "kept", input, "--if-revision", "0.0"},
		{"put", "kept", input, "--if-revision", kept, "--if-absent"},
		{"put", "", input},
		{"put", "line\nbreak", input},
		{"put", strings.Repeat("n", 5000), input},
		{"get", "kept", "--json"},
		{"get", "kept", "--revision", "7"},
		{"get", "kept", "--collection", "xyz"},
		{"get", "kept", "--timeout", "soon"},
		{"restore", "kept", filepath.Join(s.net.dir, "not-a-folder")},
	} {
		s.equal(s.exits(badInput, args...).stdout, "")
	}
	stranger, flags := s.net.newHome()
	s.exits(badInput, "get", "kept", "--home", stranger)
	s.exits(badInput, "get", "kept", "--home", stranger, "--genesis", input)
	s.exits(badInput, append([]string{"put", "kept", input, "--home", stranger}, flags...)...)
	s.exits(badInput, "put", "kept", input, "--home", stranger, "--genesis", s.net.Genesis) // unregistered

	// A home whose floors or key are damaged must not carry on as a new one.
	for _, name := range []string{"floors", "identity.key"} {
		owner := s.net.newShell()
		s.exits(done, append([]string{"get", "kept", "--home", owner.home}, flags...)...)
		must(s.T, os.WriteFile(filepath.Join(owner.home, name), bytes.Repeat([]byte("?"), 200), 0o600))
		s.exits(badInput, append([]string{"put", "kept", input, "--home", owner.home}, flags...)...)
	}
	// Nor one whose floors are gone, until it is told to.
	forgetful := append([]string{"--home", s.net.newShell().home}, flags...)
	s.exits(done, append([]string{"get", "kept"}, forgetful...)...)
	must(s.T, os.Remove(filepath.Join(forgetful[1], "floors")))
	for _, args := range [][]string{{"get", "kept"}, {"get", "kept"}, {"put", "kept", input}, {"gateway", "--listen", "127.0.0.1:0"}} {
		s.equal(strings.Contains(s.exits(badInput, append(args, forgetful...)...).stderr, "reset-floors"), true)
	}
	s.exits(done, append([]string{"reset-floors"}, forgetful...)...)
	s.exits(done, append([]string{"get", "kept"}, forgetful...)...)
	s.equal(s.answers("revision", "get", "kept", "-o", input)["revision"], kept)
}

func proofs(s script) {
	file := s.file("proof", nil)
	saved := s.put("deed", "signed", "--proof", file)
	data := s.file("deed", []byte("signed"))
	empty, _ := s.net.newHome()
	s.home = empty
	answer := s.answers("verdict revision", "verify", "--genesis", s.net.Genesis, file, data)
	s.equal(answer["verdict"], "undated")
	s.equal(answer["revision"], saved)
	eventually(s.T, "the proof is stamped", func() error {
		s.exits(done, "get", "deed", "--genesis", s.net.Genesis, "--collection", s.net.Collection, "--proof", file)
		if verdict := s.answers("verdict", "verify", "--genesis", s.net.Genesis, file, data)["verdict"]; verdict != "anchored" {
			return fmt.Errorf("it is %v", verdict)
		}
		return nil
	})
	proof := s.read(file)
	s.equal(len(proof) <= 4096, true)

	rejects := func(genesis string, proof []byte, more ...string) {
		s.Helper()
		s.exits(invalid, append([]string{"verify", "--genesis", genesis, s.file("bad", proof)}, more...)...)
	}
	rejects(s.net.Genesis, proof, s.file("forged", []byte("Signed")))
	rejects(s.net.Genesis, nil)
	rejects(s.net.Genesis, proof[:len(proof)-1])
	rejects(s.net.Genesis, append(bytes.Clone(proof), 0))
	rejects(s.net.Genesis, append(bytes.Clone(proof), make([]byte, 50_000*64)...))
	edited := bytes.Replace(s.read(s.net.Genesis), []byte(`"24h0m0s"`), []byte(`"25h0m0s"`), 1)
	s.exits(badInput, "verify", "--genesis", s.file("edited.json", edited), file)
	founder, _ := s.net.newHome()
	other := filepath.Join(founder, "other.json")
	s.exits(done, "genesis", "--home", founder, "-o", other, "--steward", s.net.withRole("steward")[0].ID+",127.0.0.1:1,127.0.0.1:2")
	rejects(other, proof)
	step := 37
	if *long {
		step = 1
	}
	for at := 0; at < len(proof); at += step {
		damaged := bytes.Clone(proof)
		damaged[at] ^= 1 << (at % 8)
		rejects(s.net.Genesis, damaged)
	}

	if _, err := exec.LookPath("strace"); err == nil {
		calls, err := exec.Command("strace", "-f", "-e", "trace=network", filepath.Join(bin, "lanternpost"),
			"verify", "--home", empty, "--genesis", s.net.Genesis, file).CombinedOutput()
		s.equal(err == nil && bytes.Contains(calls, []byte("socket(")), false)
	}
}

func health(s script) {
	saved := s.put("roll", "call")
	s.net.whole("roll")
	s.equal(s.answers("revision cohort holders", "where", "roll")["revision"], saved)
	s.equal(s.answers("epoch peers repair_backlog", "status")["peers"], 7.0)
	s.equal(strings.HasPrefix(s.exits(done, "findings", "--json").stdout, "["), true)
}

func folders(s script) {
	large := bytes.Repeat([]byte("0123456789"), 250_000)
	s.file("tree/sub dir/large", large)
	s.file("tree/empty", nil)
	tree := filepath.Dir(s.file("tree/note", []byte("one")))
	first := s.answers("revision", "add", tree, "tree")["revision"].(string)
	s.file("tree/note", []byte("two"))
	s.exits(done, "add", tree, "tree")
	s.equal(strings.Contains(s.exits(done, "ls", "--json").stdout, `"tree"`), true)
	s.equal(strings.Contains(s.exits(done, "ls", "tree").stdout, "note"), true)

	for note, flags := range map[string][]string{"one": {"--revision", first}, "two": nil} {
		into := filepath.Join(s.net.dir, note)
		s.equal(s.net.asStranger(append([]string{"restore", "tree", into}, flags...)...).code, done)
		s.equal(string(s.read(into+"/note")), note)
		s.equal(digest(s.read(into+"/sub dir/large")), digest(large))
		s.equal(len(s.read(into+"/empty")), 0)
	}
	files := "/files/" + s.net.Collection + "/tree/"
	s.equal(digest(s.responds(200, "GET", files+"sub%20dir/large", nil).body), digest(large))
	s.equal(bytes.Contains(s.responds(200, "GET", files, nil).body, []byte("note")), true)
	s.responds(404, "GET", files+"nothing", nil)
}

func gateway(s script) {
	page, token, body := s.net.blocks()+"page", s.net.authorization(), []byte("0123456789")
	s.responds(404, "GET", page, nil)
	s.responds(401, "PUT", page, body)
	s.responds(401, "PUT", page, body, token+"x")
	s.responds(403, "PUT", "/v1/blocks/"+strings.Repeat("a", 64)+"/page", body, token)
	s.responds(412, "PUT", page, body, token, "If-Match: *")
	s.responds(413, "PUT", page, make([]byte, mib+1), token)
	s.responds(404, "HEAD", page, nil)

	old := s.responds(200, "PUT", page, []byte("old"), token, "If-None-Match: *").header.Get("ETag")
	tag := s.responds(200, "PUT", page, body, token, `If-Match: "1.1", `+old).header.Get("ETag")
	for _, condition := range []string{"If-Match: " + old, "If-Match: W/" + tag, "If-Match: junk", "If-None-Match: *", "If-None-Match: " + tag} {
		s.responds(412, "PUT", page, nil, token, condition)
	}

	var r response
	eventually(s.T, "the read is confirmed", func() error { // it is not, and says so, if three members are a moment late
		r = s.responds(200, "HEAD", page, nil)
		if s.equal(r.header.Get("ETag"), tag); r.header.Get("Lanternpost-Fresh") == "false" {
			return fmt.Errorf("%v", r)
		}
		return nil
	})
	for name, want := range map[string]string{"ETag": tag, "Content-Length": "10", "Lanternpost-Fresh": "true", "Lanternpost-Anchored": "true"} {
		s.equal(r.header.Get(name), want)
	}
	s.equal(string(s.responds(206, "GET", page, nil, "Range: bytes=2-4").body), "234")
	s.responds(416, "GET", page, nil, "Range: bytes=10-")
	s.responds(304, "GET", page, nil, "If-None-Match: "+tag)
	s.responds(200, "GET", page, nil, "If-None-Match: "+old)
	s.responds(412, "GET", page, nil, "If-Match: "+old)
	s.responds(200, "GET", page, nil, "Lanternpost-Min-Revision: "+strings.Trim(tag, `"`))
	s.responds(503, "GET", page, nil, "Lanternpost-Min-Revision: 99999.1")
	s.responds(503, "GET", page+"-never", nil, "Lanternpost-Min-Revision: 1.1")
	s.responds(400, "GET", page, nil, "Lanternpost-Min-Revision: junk")
	s.responds(400, "GET", page+"?revision=junk", nil)
	s.responds(404, "GET", page+"?revision=1.1", nil)

	older := page + "?revision=" + strings.Trim(old, `"`)
	data := s.file("old", s.responds(200, "GET", older, nil).body)
	proof := s.file("proof", s.responds(200, "GET", older+"&proof", nil).body)
	s.equal(s.answers("revision", "verify", proof, data)["revision"], strings.Trim(old, `"`))

	s.responds(200, "GET", "/", nil)
	s.equal(bytes.Contains(s.responds(200, "GET", "/metrics", nil).body, []byte("# TYPE")), true)
}

func stopped(s script) {
	n := s.net
	saved, input := s.put("diary", "before"), s.file("input", []byte("during"))
	n.whole("diary")
	peers := n.withRole("peer")

	// The gateway has just seen the term open, so it sends its write at once,
	// unless this machine is so slow that it asks again.
	s.responds(200, "PUT", n.blocks()+"other", nil, n.authorization())
	n.kill(peers[:3]...)
	if r := n.request("PUT", n.blocks()+"other", nil, n.authorization()); r.status != 504 && r.status != 503 {
		s.Errorf("a write to four members of seven: %v", r)
	} else {
		s.Log(r)
	}
	s.equal(s.answers("fresh", "get", "diary", "-o", s.file("output", nil))["fresh"], false)
	s.equal(s.responds(200, "GET", n.blocks()+"diary", nil).header.Get("Lanternpost-Fresh"), "false")
	withheld := n.plainRequest("GET", n.blocks()+"diary", nil)
	link := "?revision=" + saved + "&allow-unconfirmed"
	s.equal(fmt.Sprint(withheld.status, " ", withheld.header.Get("Link")), "503 <"+link+`>; rel="alternate"`)
	s.equal(n.plainRequest("GET", n.blocks()+"diary"+link, nil).status, 200)
	s.exits(refused, "get", "diary", "--strict", "--timeout", "1s")
	s.exits(refused, "get", "nothing", "--timeout", "1s")
	s.exits(refused, "put", "diary", input, "--if-revision", saved, "--timeout", "1s")
	s.exits(refused, "put", "other", input, "--timeout", "1s") // it asks before it sends
	var where struct{ Holders, Missing []json.RawMessage }
	must(s.T, s.exits(done, "where", "diary", "--json").decode(&where))
	s.equal(fmt.Sprint(len(where.Holders), len(where.Missing)), "4 3")

	// Nobody answers, and nobody hangs up. Only the timeout can end these.
	n.signal(syscall.SIGSTOP, n.Nodes...)
	for _, args := range [][]string{{"get", "diary"}, {"log", "diary"}, {"put", "diary", input}, {"status"}, {"findings"}} {
		s.exits(refused, append(args, "--timeout", "300ms")...)
	}

	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		must(s.T, n.up.Signal(signal))
		n.awaitEnd(n.up)
		for _, node := range n.Nodes {
			s.equal(alive(node.process), false)
			node.process = nil
		}
		s.exits(refused, "get", "diary", "--timeout", "300ms")
		collection := n.Collection
		n.launch()
		s.equal(n.Collection, collection)
		s.equal(s.exits(done, "get", "diary").stdout, "before")
		s.put("other", "after")
	}
}
