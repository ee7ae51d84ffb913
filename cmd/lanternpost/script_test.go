package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// testScripts runs testdata/*.txtar as the user who started the network.
func testScripts(t *testing.T, n *network) {
	slow.EvenIfShort(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("HOME", os.Getenv("HOME"))
			env.Setenv("GENESIS", n.Genesis)
			env.Setenv("COLLECTION", n.Collection.String())
			env.Setenv("GATEWAY", n.Gateway)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"await": await, "exits": exits, "keep": keep, "noise": noise, "tamper": tamper,
		},
	})
}

// await PATTERN ARG... runs lanternpost until its output matches.
func await(ts *testscript.TestScript, _ bool, args []string) {
	for start := time.Now(); ; time.Sleep(time.Second / 4) {
		ts.Check(ts.Exec("lanternpost", args[1:]...))
		if regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout")) {
			return
		} else if time.Since(start) > time.Minute {
			ts.Fatalf("nothing has matched %s in a minute", args[0])
		}
	}
}

// exits CODE ARG... runs lanternpost, and insists on a failure that says why.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec("lanternpost", args[1:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want exit code %s", err, args[0])
	}
	if stderr := ts.ReadFile("stderr"); stderr == "" || strings.Contains(stderr, "goroutine ") {
		ts.Fatalf("want a clear error")
	}
}

// keep VARIABLE FIELD sets a variable to a field of the last command's JSON.
func keep(ts *testscript.TestScript, _ bool, args []string) {
	var fields map[string]any
	ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &fields))
	if fields[args[1]] == nil {
		ts.Fatalf("no field %q", args[1])
	}
	ts.Setenv(args[0], fmt.Sprint(fields[args[1]]))
}

// noise FILE BYTES writes bytes that do not repeat.
func noise(ts *testscript.TestScript, _ bool, args []string) {
	size, err := strconv.Atoi(args[1])
	ts.Check(err)
	data := make([]byte, size)
	rand.NewChaCha8(proof.ContentRoot([]byte(args[0]))).Read(data)
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), data, 0o644))
}

// tamper HOW PROOF OUT writes a forgery.
func tamper(ts *testscript.TestScript, _ bool, args []string) {
	var p proof.Proof
	ts.Check(p.UnmarshalBinary([]byte(ts.ReadFile(args[1]))))
	switch args[0] {
	case "revision":
		p.Proposal.Revision.Seq++
	case "repeat-signer":
		p.Votes.Signatures[1] = p.Votes.Signatures[0]
	case "50000-signers":
		p.Votes.Signatures = make([]proof.Signature, 50000)
	}
	file, err := p.MarshalBinary()
	ts.Check(err)
	if args[0] == "truncate" {
		file = file[:len(file)-1]
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[2]), file, 0o644))
}

const testedBlock = "(?s)<!-- tested -->\n```sh\n(.*?)\n```"

// testPrintedCommands runs what up suggests, and the documents' blocks that are marked as tested.
// The guides for volunteers and stewards need other networks, and have their own tests.
func testPrintedCommands(t *testing.T, n *network) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip(err)
	}
	for path, pattern := range map[string]string{
		n.logPath():               `(?s)try:\n\n(.*?)\n\n`,
		"../../README.md":         testedBlock,
		"../../docs/archivist.md": testedBlock,
		"../../docs/bags.md":      testedBlock,
		"../../docs/blocks.md":    testedBlock,
		"../../docs/gateway.md":   testedBlock,
	} {
		text, err := os.ReadFile(path)
		check(t, err)
		var script string
		for _, block := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			script += strings.NewReplacer("http://127.0.0.1:8640", n.Gateway, "curl ", "curl --fail ").Replace(block[1]) + "\n"
		}
		cmd := exec.Command("sh", "-exc", script)
		cmd.Dir = t.TempDir()
		check(t, os.CopyFS(filepath.Join(cmd.Dir, "proof"), os.DirFS("../../proof")))
		if output, err := cmd.CombinedOutput(); err != nil || script == "" {
			t.Errorf("%s: %v\n%s", path, err, output)
		}
	}
}
