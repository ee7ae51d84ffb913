package gateway

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

func isConditional(r *http.Request) bool {
	return r.Header["Range"] != nil || r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil || r.Header["If-Unmodified-Since"] != nil
}

// choosePart applies a request's conditions and range to a body of some size, whose ETag is set. It sets the
// headers that follow from them, and returns the status and the bytes to send, which for a 206 are at least one.
func choosePart(w http.ResponseWriter, r *http.Request, size int64, modified time.Time) (status int, from, to int64) {
	if !isConditional(r) {
		return http.StatusOK, 0, size
	}
	// The standard library knows the rules, but would not tell the reader where the range ends. So it answers a HEAD.
	head := r.Clone(r.Context())
	head.Method = http.MethodHead
	// Two versions of a file can have the same time, and a later one an earlier time.
	head.Header.Del("If-Modified-Since")
	// It knows only one spelling of the unit, refuses other units, and reads only the first line of a list of tags.
	head.Header.Del("Range")
	if unit, part, _ := strings.Cut(r.Header.Get("Range"), "="); strings.EqualFold(unit, "bytes") && r.Method == http.MethodGet && size > 0 && mayServeRange(r.Header) {
		head.Header.Set("Range", "bytes="+part)
	}
	for _, name := range []string{"If-Match", "If-None-Match"} {
		head.Header.Set(name, strings.Join(r.Header[name], ","))
	}
	h := w.Header()
	verdict := &verdict{header: h}
	http.ServeContent(verdict, head, "", cmp.Or(modified, time.Unix(0, 0)), io.NewSectionReader(nil, 0, size))
	status, to = verdict.status, size
	if status == http.StatusPartialContent {
		fmt.Sscanf(h.Get("Content-Range"), "bytes %d-%d", &from, &to)
		if to++; from >= to {
			status = http.StatusRequestedRangeNotSatisfiable
			h.Set("Content-Range", fmt.Sprint("bytes */", size))
		}
	}
	if status >= http.StatusBadRequest {
		h["Cache-Control"] = cacheNever
	}
	if status >= http.StatusMultipleChoices {
		h.Del("Content-Length")
		return status, 0, 0
	}
	h.Set("Content-Length", fmt.Sprint(to-from))
	return status, from, to
}

// endedByCondition applies a request's conditions to a list, which has no tag, date or ranges. It reports whether it has answered.
func endedByCondition(w http.ResponseWriter, r *http.Request) bool {
	status, _, _ := choosePart(&verdict{header: make(http.Header)}, r, 0, time.Time{})
	if status == http.StatusOK {
		return false
	} else if r.Method == methodPropfind { // only a GET or a HEAD can get 304
		status = http.StatusPreconditionFailed
	}
	w.Header()["Cache-Control"] = cacheNever
	w.WriteHeader(status)
	return true
}

// mayServeRange reports false for a request that gets the whole body, as HTTP allows. Several ranges could make us
// fetch it many times over, and a download that is resumed by a date could join two versions.
func mayServeRange(h http.Header) bool {
	ifRange := h.Get("If-Range")
	byDate := ifRange != "" && !strings.HasPrefix(ifRange, `"`) || ifRange == "" && h.Get("If-Unmodified-Since") != "" && h.Get("If-Match") == ""
	return !byDate && !strings.Contains(h.Get("Range"), ",")
}

// A verdict is an http.ResponseWriter that keeps the status and sends nothing.
type verdict struct {
	header http.Header
	status int
}

func (v *verdict) Header() http.Header         { return v.header }
func (v *verdict) WriteHeader(status int)      { v.status = status }
func (v *verdict) Write(p []byte) (int, error) { return len(p), nil }
