package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// A Reader streams the records of one part, or of several laid end to end.
type Reader struct {
	in      *bufio.Reader
	body    []byte
	last    tag
	machine uint16
}

// NewReader reads a history from in.
func NewReader(in io.Reader) *Reader {
	return &Reader{in: bufio.NewReaderSize(in, 256<<10), last: tagEnd}
}

// Next returns the next record. After the last it returns io.EOF, or
// io.ErrUnexpectedEOF if the input stops inside a record.
func (r *Reader) Next() (Record, error) {
	t, err := r.frame()
	if err != nil {
		return nil, err
	}
	last := r.last
	r.last = t
	decode := decoders[t]
	switch {
	case t == tagVersion && string(r.body) != version:
		return nil, fmt.Errorf("%w: it says %.40q, and this program reads %q", ErrMalformed, r.body, version)
	case t == tagVersion:
		return r.Next()
	case decode == nil || (t == tagHeader && last != tagVersion):
		return nil, fmt.Errorf("%w: unexpected record %q", ErrMalformed, t)
	}
	record, err := decode(r.body)
	if err != nil {
		return nil, fmt.Errorf("%w: record %q: %w", ErrMalformed, t, err)
	}
	switch record := record.(type) {
	case Header:
		r.machine = record.Machine
	case Call:
		record.Machine = r.machine
		return record, nil
	case Backlog:
		record.Machine = r.machine
		return record, nil
	}
	return record, nil
}

// frame reads one record's tag, and its body into r.body.
func (r *Reader) frame() (tag, error) {
	b, err := r.in.ReadByte()
	if err != nil {
		return 0, err
	}
	t := tag(b)
	if (r.last == tagEnd && t != tagVersion) || (r.last == tagVersion && t != tagHeader) {
		return 0, fmt.Errorf("%w: a part must begin with a version and a header", ErrMalformed)
	}
	size, err := binary.ReadUvarint(r.in)
	if err == nil && size > maxRecordBytes {
		return 0, fmt.Errorf("%w: a record of %d bytes", ErrMalformed, size)
	}
	if err == nil {
		r.body = slices.Grow(r.body[:0], int(size))[:size]
		_, err = io.ReadFull(r.in, r.body)
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return t, err
}

// A History is a whole run in memory, in the order in which it was recorded.
type History struct {
	Header     // of the first part, with the largest Skew of any
	Parts  int // how many machines recorded
	Ends   []End

	Calls       []Call
	Faults      []Fault
	Liars       []Liar
	Cohorts     []Cohort
	Injections  []Injection
	Findings    []Finding
	Accusations []Accusation
	Evictions   []Eviction
	Backlog     []Backlog
}

// Whole reports whether every machine finished its part.
func (h *History) Whole() bool { return len(h.Ends) == h.Parts }

// Load reads and merges the histories in the named files.
func Load(paths ...string) (*History, error) {
	h := new(History)
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read history: %w", err)
		}
		if err := errors.Join(h.Merge(f), f.Close()); err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
	}
	return h, nil
}

// Merge adds the parts in one stream. A stream that stops short, as when its
// machine lost power, is taken as far as it goes; see Whole.
func (h *History) Merge(in io.Reader) error {
	for r, before := NewReader(in), h.Parts; ; {
		record, err := r.Next()
		switch {
		case err == nil:
			err = h.add(record)
		case err != io.EOF && err != io.ErrUnexpectedEOF:
		case h.Parts == before:
			err = fmt.Errorf("%w: no header", ErrMalformed)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (h *History) add(r Record) error {
	switch r := r.(type) {
	case Header:
		return h.addPart(r)
	case Call:
		h.Calls = append(h.Calls, r)
	case Fault:
		h.Faults = append(h.Faults, r)
	case Liar:
		h.Liars = append(h.Liars, r)
	case Cohort:
		h.Cohorts = append(h.Cohorts, r)
	case Injection:
		h.Injections = append(h.Injections, r)
	case Finding:
		h.Findings = append(h.Findings, r)
	case Accusation:
		h.Accusations = append(h.Accusations, r)
	case Eviction:
		h.Evictions = append(h.Evictions, r)
	case Backlog:
		h.Backlog = append(h.Backlog, r)
	case End:
		h.Ends = append(h.Ends, r)
	}
	return nil
}

func (h *History) addPart(p Header) error {
	if h.Parts == 0 {
		h.Header = p
	}
	if !p.Start.Equal(h.Start) || p.N != h.N || p.T != h.T || p.F != h.F || p.SampleOneIn != h.SampleOneIn {
		return fmt.Errorf("machines %d and %d recorded different runs", h.Machine, p.Machine)
	}
	h.Parts++
	h.Skew = max(h.Skew, p.Skew)
	return nil
}
