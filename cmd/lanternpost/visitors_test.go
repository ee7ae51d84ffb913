package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func testListingDownloads(t *testing.T, n *network) {
	slow.EvenIfShort(t)
	dir, downloads := t.TempDir(), t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "births.csv"), []byte("Ada,1815\n"), 0o644))
	n.owner(t).run("add", dir, "downloads")
	b := browse(t, n.Gateway+"/files/"+n.Collection.String()+"/downloads/?allow-unconfirmed")
	b.call("Browser.setDownloadBehavior", map[string]any{"behavior": "allow", "downloadPath": downloads}, nil)
	b.evaluate(`document.querySelector('a[href*="births.csv"]').click()`)
	b.poll("the download", func() bool {
		got, _ := os.ReadFile(filepath.Join(downloads, "births.csv"))
		return string(got) == "Ada,1815\n"
	})
}

func testPagesNameNoVolunteer(t *testing.T, n *network) {
	reply, page := browser{t, n.Gateway}.send(http.MethodGet, "/peers", nil, nil)
	if text := string(page); reply.StatusCode != 200 || !strings.Contains(text, "<th>Seats") || strings.Contains(text, "Operator") || strings.Contains(text, "127.0.0.1") {
		t.Errorf("/peers gives %d: %s", reply.StatusCode, page)
	}
}

func testWholeHasALength(t *testing.T, n *network) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "map"), make([]byte, 200<<10), 0o644))
	n.owner(t).run("add", dir, "lengths")
	for _, format := range []string{"tar", "zip"} {
		reply, file := browser{t, n.Gateway}.send(http.MethodGet, "/files/"+n.Collection.String()+"/lengths/?allow-unconfirmed&format="+format, nil, nil)
		if reply.StatusCode != 200 || reply.ContentLength != int64(len(file)) {
			t.Errorf("%s: %d, with %d bytes of %d", format, reply.StatusCode, len(file), reply.ContentLength)
		}
	}
}
