package gateway

import (
	"html/template"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// A listing has plain relative links and nothing else to follow, which is what
// wget needs. A folder's own index.html is only a file in it, or wget could
// not find the others.
var listingPage = template.Must(template.New("").Parse(`
{{- define "head" -}}
<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>{{.}}</title>
<style>
:root { color-scheme: light dark; font: 15px/1.6 system-ui, sans-serif }
body { max-width: 60rem; margin: 2rem auto; padding: 0 1rem }
h1 { font-size: 1.25rem } table { width: 100% } a { text-decoration: none }
td + td { text-align: right; white-space: nowrap; opacity: .7 }
</style>
<h1>{{.}}</h1>
<table>
{{end}}
{{- define "row" -}}
<tr><td>{{if .Link}}<a href="{{.Link}}">{{.Name}}</a>{{else}}{{.Name}}{{end}}<td>{{.Size}}<td>{{.Note}}
{{end}}
{{- define "foot" -}}
</table>
{{end}}`))

type row struct{ Name, Link, Size, Note string }

// A listing streams a page, so that a folder of any size takes no memory.
type listing struct {
	w       http.ResponseWriter
	title   string
	started bool
}

func (l *listing) start() {
	if !l.started {
		l.started = true
		l.w.Header().Set("Content-Type", "text/html; charset=utf-8")
		listingPage.ExecuteTemplate(l.w, "head", l.title)
	}
}

func (l *listing) add(r row) {
	l.start()
	listingPage.ExecuteTemplate(l.w, "row", r)
}

// finish ends the page or, given an error, makes sure that it cannot pass for whole.
func (l *listing) finish(err error) error {
	switch {
	case err == nil:
		l.start()
		listingPage.ExecuteTemplate(l.w, "foot", nil)
	case l.started:
		// A browser shows whatever has come, and in HTTP/1.0 nothing else tells a broken reply from a whole one.
		l.add(row{Name: "This list was cut short, because the network did not serve the rest. Try again."})
		http.NewResponseController(l.w).Flush()
		panic(http.ErrAbortHandler)
	}
	return err
}

// link returns a relative link to a name. The dot keeps a colon in it from making a scheme.
func link(name string) string { return "./" + url.PathEscape(name) }

// redirected sends a request for a folder on to its URL with a final slash,
// against which relative links work. The new address is relative too, so that it stays below a proxy's prefix.
func redirected(w http.ResponseWriter, r *http.Request) bool {
	if strings.HasSuffix(r.URL.EscapedPath(), "/") {
		return false
	}
	location := "./" + path.Base(r.URL.EscapedPath()) + "/"
	if r.URL.RawQuery != "" {
		location += "?" + r.URL.RawQuery
	}
	w.Header().Set("Location", location)
	w.WriteHeader(http.StatusFound)
	return true
}

func (g *gateway) serveFolders(w http.ResponseWriter, r *http.Request, a *archive.Archive) error {
	if redirected(w, r) {
		return nil
	}
	list, err := g.list(w, r, a, r.URL.Query().Has("strict"))
	if err != nil || endedByCondition(w, r) {
		return err
	}
	page := listing{w: w, title: "Folders"}
	for _, f := range list.Folders {
		page.add(row{f.Name + "/", link(linkName(list, f.Name)) + "/", humanize.IBytes(uint64(f.Bytes)), "revision " + f.Revision.String()})
	}
	for _, name := range list.Unanswered {
		page.add(row{name + "/", link(linkName(list, name)) + "/", "", "could not be read just now"})
	}
	for _, name := range list.Newer { // a mirror then reports that it cannot follow the link, and keeps its copy
		page.add(row{name + "/", link(linkName(list, name)) + "/", "", "in a newer format than this gateway knows"})
	}
	if !list.Fresh() {
		page.add(row{Name: "The network cannot confirm this list: there may be more folders, or newer revisions."})
	}
	page.addMarks(list.Caveat())
	return page.finish(nil)
}

// linkName returns the one segment by which to link to a folder. Its slashes stay only if every other way is ambiguous.
func linkName(list *archive.List, name string) string {
	taken := func(segment string) bool {
		_, found := slices.BinarySearchFunc(list.Folders, segment, func(f archive.Summary, name string) int { return strings.Compare(f.Name, name) })
		return found || slices.Contains(list.Newer, segment) || slices.Contains(list.Unanswered, segment)
	}
	if wide := widen(name); !taken(wide) && !strings.Contains(name, wideSlash) {
		return wide
	}
	if spelt := spell(name); unspell(spelt) == name && !taken(spelt) && !taken(narrow(spelt)) {
		return spelt
	}
	return name
}

func serveDir(w http.ResponseWriter, r *http.Request, folder *archive.Folder, dir archive.Entry) error {
	if redirected(w, r) || endedByCondition(w, r) {
		return nil
	}
	var query string
	if r.URL.Query().Has("revision") {
		query = "?revision=" + folder.Block.Revision.String()
	}
	page := listing{w: w, title: path.Join(folder.Name, dir.Path) + "/"}
	for e, err := range folder.List(r.Context(), dir) {
		if err != nil {
			return page.finish(err)
		}
		modified := e.Modified.UTC().Format(time.DateTime)
		switch e.Kind {
		case archive.File:
			page.add(row{e.Name(), link(e.Name()) + query, humanize.IBytes(uint64(e.Size)), modified})
		case archive.Dir:
			page.add(row{e.Name() + "/", link(e.Name()) + "/" + query, "", modified})
		case archive.Link:
			page.add(row{e.Name() + " → " + e.Target, "", "", modified})
		}
	}
	if !folder.Block.Fresh && query == "" {
		page.add(row{Name: "The network cannot confirm this list: there may be a newer revision."})
	}
	page.addMarks(folder.Block.Caveat(client.GetOptions{}))
	return page.finish(nil)
}

// addMarks puts into words what a reader of the page would not see in its headers.
func (l *listing) addMarks(c client.Caveat) {
	if c.Unanchored {
		l.add(row{Name: "This list rests on an unanchored revision: nothing shows when that was made."})
	}
	if c.Forked {
		l.add(row{Name: "This list rests on a forked revision: the network has also signed another with its number."})
	}
}
