package gateway

import (
	"context"
	"errors"
	"fmt"
	"html/template"
	"io"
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

// A listing has plain relative links. A folder's own index.html is only a file in it, or nothing would lead to the others.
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
h1, td:first-child { overflow-wrap: anywhere }
.caution { padding: .4rem .7rem; border-left: 4px solid #d9962b; background: #d9962b22 }
td + td { text-align: right; white-space: nowrap; opacity: .7 }
@media (max-width: 32rem) { td:first-child { width: 55% } td + td { white-space: normal } }
</style>
<h1>{{.}}</h1>
<table>
{{end}}
{{- define "row" -}}
<tr><td>{{if .Link}}<a href="{{.Link}}">{{.Name}}</a>{{else}}{{.Name}}{{end}}<td>{{.Size}}<td>{{.Note}}
{{end}}
{{- define "caution" -}}
<tr><td colspan="3" class="caution">{{.}}
{{end}}
{{- define "foot" -}}
</table>
{{end}}`))

type row struct{ Name, Link, Size, Note string }

// listingKind has a space before its semicolon, which HTTP allows and rclone does not. So rclone fails
// on a listing even under a user agent that hides it from [sendToWebDAV].
const listingKind = "text/html ; charset=utf-8"

// A listing writes the rows of a page.
type listing struct{ w io.Writer }

func (l listing) add(r row) { listingPage.ExecuteTemplate(l.w, "row", r) }

// writeListing writes a page, which lacks its end if the rows fail.
func writeListing(w io.Writer, title string, rows func(listing) error) error {
	listingPage.ExecuteTemplate(w, "head", title)
	if err := rows(listing{w}); err != nil {
		return err
	}
	listingPage.ExecuteTemplate(w, "foot", nil)
	return nil
}

// A byteCount counts what is written to it.
type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

// cutShort ends a page that has failed half way, since a browser shows whatever has come.
const cutShort = "<tr><td>This list was cut short, because the network did not serve the rest. Try again.\n"

// sendListing sends a page with its length: in HTTP/1.0, which proxies speak, nothing else tells a broken reply
// from a whole one. It goes through the rows twice, so that a folder of any size takes no memory.
func sendListing(w http.ResponseWriter, r *http.Request, title string, rows func(listing) error) error {
	var size byteCount
	if err := writeListing(&size, title, rows); err != nil {
		return err
	}
	// A whole page ends with blanks in the place of the notice, so that one with the notice is always too short.
	size += byteCount(len(cutShort))
	w.Header().Set("Content-Type", listingKind)
	w.Header().Set("Content-Length", fmt.Sprint(size))
	if writeListing(w, title, rows) != nil {
		io.WriteString(w, cutShort)
		http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	fmt.Fprintf(w, "%*s", len(cutShort), "\n")
	return nil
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

func (g *gateway) serveFolders(w http.ResponseWriter, r *http.Request, a *archive.Archive, collection string) error {
	if redirected(w, r) {
		return nil
	}
	list, err := g.list(w, r, a, r.URL.Query().Has("strict"))
	if err == nil && isEmpty(list) {
		err = g.checkRegistered(r.Context(), collection)
	}
	if err != nil || endedByCondition(w, r) {
		return err
	}
	return sendListing(w, r, "Folders", func(page listing) error { listFolders(page, list, onward(r, "")); return nil })
}

func isEmpty(list *archive.List) bool {
	return len(list.Folders)+len(list.Unanswered)+len(list.Newer) == 0
}

// checkRegistered keeps a mistyped id from passing for a collection without folders. If the stewards do not say, the empty list is still true.
func (g *gateway) checkRegistered(ctx context.Context, collection string) error {
	c, err := g.collection(collection)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	if g.listings.Acquire(ctx, 1) != nil {
		return nil
	}
	defer g.listings.Release(1)
	if _, err := c.Registration(ctx); errors.Is(err, client.ErrAbsent) {
		return fmt.Errorf("%w; check the id, and that this is a gateway of its network", err)
	}
	return nil
}

// onward returns the query for the links of a listing, so that they keep to its revision, if it was asked for one, and to what it allows.
func onward(r *http.Request, revision string) string {
	var parts []string
	if revision != "" && r.URL.Query().Has("revision") {
		parts = append(parts, "revision="+revision)
	}
	if allowsCaveats(r) {
		parts = append(parts, allowUnconfirmed)
	}
	return strings.TrimSuffix("?"+strings.Join(parts, "&"), "?")
}

func listFolders(page listing, list *archive.List, query string) {
	page.addMarks(list.Caveat())
	if isEmpty(list) {
		page.add(row{Name: "No folder is listed under this id."})
	}
	for _, f := range list.Folders {
		page.add(row{f.Name + "/", link(linkName(list, f.Name)) + "/" + query, humanize.IBytes(uint64(f.Bytes)), "revision " + f.Revision.String()})
	}
	for _, name := range list.Unanswered {
		page.add(row{name + "/", link(linkName(list, name)) + "/" + query, "", "could not be read just now"})
	}
	for _, name := range list.Newer { // a mirror then reports that it cannot follow the link, and keeps its copy
		page.add(row{name + "/", link(linkName(list, name)) + "/" + query, "", "in a newer format than this gateway knows"})
	}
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
	return sendListing(w, r, path.Join(folder.Name, dir.Path)+"/", func(page listing) error { return listDir(page, r, folder, dir) })
}

func listDir(page listing, r *http.Request, folder *archive.Folder, dir archive.Entry) error {
	query := onward(r, folder.Block.Revision.String())
	if r.URL.Query().Has("revision") && !folder.Block.Fresh {
		page.caution(fmt.Sprintf("This is revision %v. It is not confirmed to be the newest.", folder.Block.Revision))
	}
	page.addMarks(folder.Doubts().And(client.Caveat{Gap: folder.Block.Gap}))
	for e, err := range folder.List(r.Context(), dir) {
		if err != nil {
			return err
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
	if dir.Path == "" {
		// This is no link, since a program that copies the folder would follow it.
		format := "?format="
		if query != "" {
			format = query + "&format="
		}
		page.add(row{Name: fmt.Sprintf("To get all of this as one file, with its receipt, ask for this folder with %star or %[1]szip.", format)})
	}
	return nil
}

// addMarks puts into words what a reader of the page would not see in its headers. They go above the rows, of which there may be many.
func (l listing) addMarks(c client.Caveat) {
	for _, sentence := range c.Explain("this list") {
		l.caution(strings.ToUpper(sentence[:1]) + sentence[1:] + ".")
	}
}

func (l listing) caution(sentence string) { listingPage.ExecuteTemplate(l.w, "caution", sentence) }
