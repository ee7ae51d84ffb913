package main

import "testing"

func testGatewayNames(t *testing.T, n *network) {
	raw, token := blocks(t, n)
	for _, name := range []string{"paged/b", "paged/a", "paged/c"} {
		raw.put(200, name, "text", token)
	}
	b := browser{t, n.Gateway + "/v1/names/" + n.Collection.String()}
	expectAll(t, b.getFresh("?prefix=paged/&limit=2").body, `{"blocks":[{"name":"paged/a","revision":"`, `"size":4}],"next":"paged/b"}`)
	expectAll(t, b.getFresh("?prefix=paged/&after=paged/b").body, `{"blocks":[{"name":"paged/c"`, `"size":4}]}`)
	b.get(400, "?limit=0")
	b.put(405, "", "", token)
}
