// Package room is the reading room: one page in which a reader's own browser checks what a gateway sends.
//
//	/read/                    the page
//	/read/reading-room.html   the same as a file to keep, which works against any gateway
//	/read/worker.js           the service worker that lets a film seek
//
// The page's source is in web/, and the folder bundle holds what "npm run build" makes of it.
package room

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/app/discreet"
	"lanternpost.org/lanternpost/proof"
)

// Path is where a gateway serves the reading room.
const Path = "/read/"

var (
	//go:embed page.html
	markup string
	//go:embed bundle/room.js
	script string
	//go:embed bundle/style.css
	style string
	//go:embed bundle/worker.js
	worker []byte

	page = template.Must(template.New("").Parse(markup))

	// Stored files share a gateway's origin, so scripts are named by their hash, and images can only be bytes that the page holds.
	policy = fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; img-src blob: data:; base-uri 'none'; form-action 'none'; ", digest(script), digest(style))
)

func digest(source string) string {
	sum := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// A Collection is one that the first page offers. The network has no titles for collections, so the title is the operator's.
type Collection struct {
	ID    proof.Key `json:"id"`
	Title string    `json:"title"`
}

// settings is what web/room/settings.ts reads.
type settings struct {
	Genesis    string       `json:"genesis"`
	Shelf      []Collection `json:"shelf"`
	Standalone bool         `json:"standalone"`
	Gateway    string       `json:"gateway"`
}

func (s settings) render(g *proof.Genesis) []byte {
	s.Genesis = string(discreet.Genesis(g).File())
	reach := "connect-src 'self'; media-src 'self' blob:; worker-src 'self'"
	if s.Standalone {
		reach = "connect-src http: https:; media-src blob:"
	}
	var html bytes.Buffer
	err := page.Execute(&html, map[string]any{
		"Settings": s, "Network": g.Name, "Policy": policy + reach, "Script": template.JS(script), "Style": template.CSS(style),
	})
	if err != nil {
		panic(err) // the template is ours, and so are the types of its data
	}
	return html.Bytes()
}

// Standalone returns the reading room as one HTML file that trusts nothing but g.
// It reads through the gateway at the given URL, which may be empty, until its reader chooses another.
func Standalone(g *proof.Genesis, shelf []Collection, gateway string) []byte {
	return settings{Shelf: shelf, Standalone: true, Gateway: gateway}.render(g)
}

// Register has mux serve the paths below Path. It asks for the genesis each time, since that grows by each succession of stewards.
func Register(mux *http.ServeMux, genesis func() *proof.Genesis, shelf []Collection) {
	// The mux's own redirect would have a whole path, which leaves a proxy's prefix.
	mux.HandleFunc("GET "+strings.TrimSuffix(Path, "/"), func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "."+Path)
		w.WriteHeader(http.StatusFound)
	})
	mux.HandleFunc("GET "+Path+"{$}", func(w http.ResponseWriter, r *http.Request) {
		send(w, r, "page.html", settings{Shelf: shelf}.render(genesis()))
	})
	mux.HandleFunc("GET "+Path+"reading-room.html", func(w http.ResponseWriter, r *http.Request) {
		scheme := "http://"
		if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
			scheme = "https://"
		}
		w.Header().Set("Content-Disposition", "attachment")
		send(w, r, "reading-room.html", Standalone(genesis(), shelf, scheme+r.Host+strings.TrimSuffix(r.Header.Get("X-Forwarded-Prefix"), "/")))
	})
	mux.HandleFunc("GET "+Path+"worker.js", func(w http.ResponseWriter, r *http.Request) { send(w, r, "worker.js", worker) })
}

func send(w http.ResponseWriter, r *http.Request, name string, body []byte) {
	h := w.Header()
	h.Set("Content-Security-Policy", "frame-ancestors 'none'") // the rest is in the page, so that a saved copy has it too
	h.Set("Cache-Control", "no-cache")
	h.Set("ETag", `"`+proof.ContentRoot(body).String()+`"`)
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(body))
}
