package main

import (
	"bufio"
	"context"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// A tab is a page in a Chromium of its own, which is driven by the DevTools protocol over two pipes.
type tab struct {
	*testing.T
	chromium *exec.Cmd
	log      strings.Builder
	orders   *os.File
	replies  *bufio.Reader
	lastID   int
	session  string

	fetches map[string]bool // that the page's scripts have begun, and that have had no answer
}

// watchTheBody keeps every text that a page has had, however briefly.
const watchTheBody = `
	window.everShown = "";
	new MutationObserver(() => everShown += document.querySelector("main")?.textContent ?? "")
		.observe(document, {subtree: true, childList: true, characterData: true});`

// browse returns once a page has loaded. What its scripts do after that must be waited for.
func browse(t *testing.T, address string) *tab {
	t.Helper()
	b := startChromium(t)
	var target struct{ TargetID, SessionID, ErrorText string }
	b.call("Target.createTarget", map[string]any{"url": "about:blank"}, &target)
	b.call("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}, &target)
	b.session = target.SessionID
	b.call("Network.enable", nil, nil)
	b.call("Page.enable", nil, nil)
	b.call("Page.addScriptToEvaluateOnNewDocument", map[string]any{"source": "if (window === top && location.hash) {" + watchTheBody + "}"}, nil)
	if b.call("Page.navigate", map[string]any{"url": address}, &target); target.ErrorText != "" {
		t.Fatalf("%s: %s", address, target.ErrorText)
	}
	b.await(`location.href !== "about:blank" && performance.getEntriesByType("navigation")[0]?.loadEventEnd > 0`)
	return b
}

func startChromium(t *testing.T) *tab {
	t.Helper()
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip(err)
	}
	theirOrders, orders, err := os.Pipe()
	check(t, err)
	defer theirOrders.Close()
	replies, theirReplies, err := os.Pipe()
	check(t, err)
	defer theirReplies.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	b := &tab{T: t, orders: orders, replies: bufio.NewReader(replies), fetches: make(map[string]bool)}
	// Chromium's own sandbox needs privileges that containers lack. A page's sandbox is another matter.
	b.chromium = exec.CommandContext(ctx, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--user-data-dir="+t.TempDir(),
		"--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--enable-logging=stderr", "--remote-debugging-pipe", "about:blank")
	b.chromium.Stderr, b.chromium.ExtraFiles = &b.log, []*os.File{theirOrders, theirReplies}
	t.Cleanup(func() {
		b.close()
		cancel()
		replies.Close()
	})
	check(t, b.chromium.Start())
	return b
}

// close ends Chromium, and returns what the page has logged.
func (b *tab) close() (console string) {
	b.orders.Close()
	b.chromium.Wait() // and so for each of its processes, since they share the log
	for line := range strings.Lines(b.log.String()) {
		if strings.Contains(line, ":CONSOLE") && !strings.Contains(line, `", source: chrome://`) { // Chromium's own pages share the log
			console += line
		}
	}
	return console
}

// call runs one method, and takes note of the events that come before its answer.
func (b *tab) call(method string, params map[string]any, result any) {
	b.Helper()
	b.lastID++
	order, err := json.Marshal(struct {
		ID      int            `json:"id"`
		Session string         `json:"sessionId,omitempty"`
		Method  string         `json:"method"`
		Params  map[string]any `json:"params,omitempty"`
	}{b.lastID, b.session, method, params})
	check(b.T, err)
	b.orders.Write(append(order, 0)) // if Chromium has gone, the read says so
	for {
		text, err := b.replies.ReadBytes(0)
		if err != nil {
			b.close()
			b.Fatalf("chromium: %s: %v\n%s", method, err, &b.log)
		}
		var m struct {
			ID            int
			Result, Error json.RawMessage
			Method        string
			Params        struct{ RequestID, Type string }
		}
		check(b.T, json.Unmarshal(text[:len(text)-1], &m))
		switch {
		case m.Method == "Network.requestWillBeSent" && m.Params.Type == "Fetch":
			b.fetches[m.Params.RequestID] = true
		case m.Method == "Network.responseReceived" || m.Method == "Network.loadingFailed":
			delete(b.fetches, m.Params.RequestID)
		case m.ID != b.lastID:
		case m.Error != nil:
			b.Fatalf("chromium: %s: %s", method, m.Error)
		case result == nil:
			return
		default:
			check(b.T, json.Unmarshal(m.Result, result))
			return
		}
	}
}

// evaluate returns the value of an expression as text. It works even where the page may run no script.
func (b *tab) evaluate(expression string) string {
	b.Helper()
	var reply struct {
		Result           struct{ Value string }
		ExceptionDetails json.RawMessage
	}
	if b.call("Runtime.evaluate", map[string]any{"expression": "String(" + expression + ")"}, &reply); reply.ExceptionDetails != nil {
		b.Fatalf("%s: %s", expression, reply.ExceptionDetails)
	}
	return reply.Result.Value
}

func (b *tab) dom() string { return b.evaluate("document.documentElement?.outerHTML") }

// await returns once a condition holds in the page, and every fetch that the page had begun by then is answered.
// Later ones are not waited for: a dashboard whose refreshes overlap always has one on its way.
func (b *tab) await(condition string) {
	b.Helper()
	b.poll(condition, func() bool { return b.evaluate("!!("+condition+")") == "true" })
	for _, id := range slices.Collect(maps.Keys(b.fetches)) {
		b.poll("the answer to a fetch", func() bool {
			b.evaluate("0") // events are read only during a call
			return !b.fetches[id]
		})
	}
}

func (b *tab) poll(what string, holds func() bool) {
	b.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("waited in vain for %s, with %d fetches unanswered, in:\n%s", what, len(b.fetches), b.evaluate("(document.body ?? document.documentElement).textContent.slice(0, 2000)"))
		}
	}
}
