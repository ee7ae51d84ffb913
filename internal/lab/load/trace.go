package load

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/proof"
)

// A Trace is a recorded load.
type Trace struct {
	Preload []Op
	Ops     []Op // in order of time
}

var traceHeader = []string{"at_us", "client", "op", "key", "size"}

// ReadTrace parses a CSV file with the header at_us,client,op,key,size.
func ReadTrace(in io.Reader) (*Trace, error) {
	rows := csv.NewReader(in)
	rows.ReuseRecord, rows.TrimLeadingSpace = true, true
	if header, err := rows.Read(); err != nil || !slices.Equal(header, traceHeader) {
		return nil, errors.New("trace: the first line must be at_us,client,op,key,size")
	}
	t := new(Trace)
	for {
		row, err := rows.Read()
		if err == io.EOF {
			slices.SortStableFunc(t.Ops, func(a, b Op) int { return cmp.Compare(a.Due, b.Due) })
			return t, nil
		}
		if err != nil {
			return nil, fmt.Errorf("trace: %w", err)
		}
		if err := t.add(row); err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("trace: line %d: %w", line, err)
		}
	}
}

func (t *Trace) add(row []string) error {
	micros, atErr := strconv.ParseUint(cmp.Or(row[0], "0"), 10, 48)
	client, clientErr := strconv.ParseUint(cmp.Or(row[1], "0"), 10, 31)
	size, sizeErr := strconv.ParseUint(cmp.Or(row[4], "0"), 10, 31)
	if err := cmp.Or(atErr, clientErr, sizeErr, proof.CheckName(row[3])); err != nil {
		return err
	}
	if size > proof.MaxBlockBytes {
		return fmt.Errorf("size %d, limit %d", size, proof.MaxBlockBytes)
	}
	op := Op{Due: time.Duration(micros) * time.Microsecond, Client: uint32(client), Verb: Put, Name: row[3], Size: int(size)}
	switch row[2] {
	case "load":
		t.Preload = append(t.Preload, op)
		return nil
	case "get":
		op.Verb = Get
	case "put-if":
		op.Verb = PutIf
	case "put":
	default:
		return fmt.Errorf("op %q: want load, get, put or put-if", row[2])
	}
	t.Ops = append(t.Ops, op)
	return nil
}

// Part returns the calls of a share's clients.
func (t *Trace) Part(share fleet.Share) *Trace {
	others := func(op Op) bool { return !share.Owns(int(op.Client)) }
	return &Trace{slices.DeleteFunc(slices.Clone(t.Preload), others), slices.DeleteFunc(slices.Clone(t.Ops), others)}
}

// Length returns when the last call is due.
func (t *Trace) Length() time.Duration {
	if len(t.Ops) == 0 {
		return 0
	}
	return t.Ops[len(t.Ops)-1].Due
}
