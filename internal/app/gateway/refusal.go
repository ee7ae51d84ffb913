package gateway

import (
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
)

// A refusal is what a caller is told of a failure.
type refusal struct {
	Title, Why, Advice string
	Link, What         string // lead to an answer that was withheld, if there is one
}

var refusalPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>{{.Title}}</title>
<style>
:root { color-scheme: light dark; font: 15px/1.6 system-ui, sans-serif }
body { max-width: 40rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }
</style>
<h1>{{.Title}}</h1>
<p>The gateway says: {{.Why}}.
{{with .Advice}}<p>{{.}}
{{end}}{{with .Link}}<p>You can <a href="{{.}}">see {{$.What}}</a>, which may be out of date.
{{end}}`))

// sendRefusal tells of a failure: in a page if a browser has asked, and otherwise in a line.
func sendRefusal(w http.ResponseWriter, r *http.Request, code int, err error) {
	told := refusal{Title: http.StatusText(code), Why: forStrangers(err, code)}
	if e, ok := errors.AsType[withheld](err); ok && r.Method != methodPropfind {
		told.leadTo(w, r, e)
	}
	if deleted, ok := errors.AsType[client.Tombstone](err); ok && code == http.StatusServiceUnavailable {
		w.Header().Set("Lanternpost-Revision", deleted.Revision.String())
	}
	gap := client.CaveatOf(err).Gap
	if code == http.StatusServiceUnavailable {
		told.Advice = "Try again later."
		if gap {
			told.Advice = "Waiting helps only until the lost terms are written off. " + survey.GapCure
		}
	}
	if r.Method == http.MethodGet && r.ContentLength == 0 && strings.Contains(r.Header.Get("Accept"), "text/html") {
		w.Header().Del("Content-Length")
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.WriteHeader(code)
		refusalPage.Execute(w, told)
		return
	}
	line := told.Why
	if gap && told.Advice != "" {
		line += ". " + told.Advice
	}
	if told.Link != "" {
		line = fmt.Sprintf("%s; to accept %s, ask for %s%s", strings.TrimSuffix(line, "."), told.What, publicPath(r), told.Link)
	}
	refuse(w, r, code, line)
}

// leadTo links a refusal, and its headers, to what was withheld.
func (told *refusal) leadTo(w http.ResponseWriter, r *http.Request, e withheld) {
	query := r.URL.Query()
	told.Title, told.What = "This cannot be confirmed", "the answer as it is"
	if !e.revision.IsZero() {
		told.What = "the newest proven revision, " + e.revision.String()
		if query.Has("revision") {
			told.What = "revision " + e.revision.String()
		}
		query.Set("revision", e.revision.String())
		w.Header().Set("Lanternpost-Revision", e.revision.String())
	}
	told.Link = "?" + strings.TrimPrefix(query.Encode()+"&"+allowUnconfirmed, "&") // with no path, it stays below a proxy's prefix
	w.Header().Set("Link", "<"+told.Link+`>; rel="alternate"`)
}
