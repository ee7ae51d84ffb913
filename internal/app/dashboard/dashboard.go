// Package dashboard shows a network's health to a person with a browser.
//
//	/                              the network at a glance
//	/block?collection=ID&name=N    one block: its holders, signers and history
//	/peers, /collections           what each has room for, and uses
//
// Pages are made here and load nothing else. They change nothing and hold no secret, and no volunteer's
// name or address. Their policy lets no script run but the one that refreshes them.
package dashboard

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"reflect"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/discreet"
	"lanternpost.org/lanternpost/internal/app/room"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/proof"
)

var (
	//go:embed assets/pages.html
	markup string
	//go:embed assets/style.css
	style string
	//go:embed assets/refresh.js
	script string

	pages = template.Must(template.New("").Funcs(template.FuncMap{
		"style":  func() template.CSS { return template.CSS(style) },
		"script": func() template.JS { return template.JS(script) },
		"late":   renewalGrace.Milliseconds,
		"count":  func(n any) string { return humanize.Commaf(number(n)) },
		"bytes":  func(n any) string { return humanize.Bytes(uint64(number(n))) },
		"short":  func(id any) string { return fmt.Sprintf("%.8s", id) },
		"ago":    humanize.Time,
		"told":   func(words any) string { return discreet.Text(fmt.Sprint(words)) },
	}).Parse(markup))

	// Stored files share this origin, so 'self' would let any writer supply a script.
	policy = fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; img-src data:; connect-src 'self'; "+
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'", digest(style), digest(script))
)

// renewalGrace is how overdue a page's renewal may be before the page says that it is not current. It allows for one slow survey.
const renewalGrace = surveyTimeout + 2*time.Second

func digest(source string) string {
	sum := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// Config says what a dashboard shows.
type Config struct {
	Client *client.Client
	Shelf  []room.Collection // what a gateway's reading room offers
	Peer   func() peer.Usage // nil, unless this is a peer's own dashboard
	// Timeout is the flag --timeout, whose comment in internal/app/cli says why it is off. See journal/slow-lines.md.
	Timeout time.Duration         // of one whole call to the network; zero bounds only its time without progress
	Metrics prometheus.Registerer // if set, it is given the verdict too
}

// maxLookups bounds the block pages being made: each has a whole cohort send its copy.
const maxLookups = 2

type dashboard struct {
	Config
	genesis *proof.Genesis
	watcher *watcher
	lookups chan struct{}
}

// New returns the handler of a dashboard, which surveys the network at each visit until ctx ends.
func New(ctx context.Context, c Config) http.Handler {
	network := c.Client.Network()
	d := &dashboard{Config: c, genesis: network.Genesis(), lookups: make(chan struct{}, maxLookups)}
	d.watcher = &watcher{ctx: ctx, glance: network.Glance, peer: c.Peer}
	if c.Metrics != nil {
		c.Metrics.MustRegister(collector{d})
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", d.overview)
	mux.HandleFunc("GET /block", d.block)
	mux.Handle("GET /peers", newListing(ctx, d, "peers", func(ctx context.Context) (*client.Roster, error) {
		return network.Peers(ctx, client.PeersOptions{Most: maxListed})
	}))
	mux.Handle("GET /collections", newListing(ctx, d, "collections", network.Collections))
	return mux
}

// A frame is what every page has around it.
type frame struct {
	Title, Network   string
	Collection, Name string        // in the search form
	Refresh          time.Duration // how often the page renews itself, if it does
	Shelf            []room.Collection
	Verdict          verdict
	Reasons          []string
}

// A verdict is a page's headline.
type verdict struct {
	Severity       severity
	Headline, More string
}

// A severity is how worried to be, as a class in the style sheet.
type severity string

const (
	good    severity = "good"
	mending severity = "mending"
	bad     severity = "bad"
	unknown severity = "unknown"
)

func (d *dashboard) frame(title string) frame {
	f := frame{Title: title, Network: d.genesis.Name}
	if own := d.Client.Collection(); own != (proof.Key{}) {
		f.Collection = own.String()
	}
	return f
}

func render(w http.ResponseWriter, status int, name string, page any) {
	var html bytes.Buffer
	if err := pages.ExecuteTemplate(&html, name, page); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	h := w.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", policy)
	h.Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	html.WriteTo(w)
}

// number converts a number of any type, or a pointer to one.
func number(n any) float64 {
	return reflect.Indirect(reflect.ValueOf(n)).Convert(reflect.TypeFor[float64]()).Float()
}

// counted returns "1 copy" or "1,200 copies".
func counted(n any, one, many string) string {
	if number(n) == 1 {
		return "1 " + one
	}
	return humanize.Commaf(number(n)) + " " + many
}
