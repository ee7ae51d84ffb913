package main

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func testPagesFitAPhone(t *testing.T, n *network) {
	slow.EvenIfShort(t)
	owner := n.owner(t)
	owner.put("pocket", "draft")
	owner.run("prune", "pocket", "--keep-from", owner.put("pocket", "final"))
	onPhone := func(path string) *tab {
		b := browse(t, n.Gateway+path)
		b.call("Emulation.setDeviceMetricsOverride", map[string]any{"width": 360, "height": 700, "deviceScaleFactor": 2, "mobile": true}, nil)
		const cutOff = `[...document.querySelectorAll("html, section")].some((e) => e.scrollWidth > e.clientWidth)`
		if b.await(`innerWidth === 360`); b.evaluate(cutOff) != "false" {
			t.Errorf("%s is wider than the screen", path)
		}
		return b
	}
	page := onPhone("/block?" + url.Values{"collection": {n.Collection.String()}, "name": {"pocket"}}.Encode())
	expectAll(t, page.dom(), "hides the revisions before", "keeps the same 5 B")
	page.close()
	expectAll(t, onPhone("/files/"+n.Collection.String()+"/no-such-folder/").dom(), "Not Found")
}

func testUnregisteredCollection(t *testing.T, n *network) {
	reply, page := browser{t, n.Gateway}.send(http.MethodGet, "/files/"+strings.Repeat("5a", 32)+"/", nil, nil)
	if reply.StatusCode != 404 || !strings.Contains(string(page), "not registered") {
		t.Errorf("%d: %s", reply.StatusCode, page)
	}
}
