package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// A listWriter prints a list as it comes, so that one of any length takes no memory.
type listWriter struct {
	out   *bufio.Writer
	json  bool
	count int
}

func (g *globals) newList() *listWriter {
	return &listWriter{out: bufio.NewWriter(os.Stdout), json: g.JSON}
}

// add prints an item, as JSON or as a line for people.
func (l *listWriter) add(item any, line string) error {
	l.count++
	switch {
	case !l.json:
		_, err := fmt.Fprintln(l.out, line)
		return err
	case l.count == 1:
		l.out.WriteString("[")
	default:
		l.out.WriteString(",")
	}
	return json.NewEncoder(l.out).Encode(item)
}

// end takes the error, if any, that has cut the list short. It then leaves the JSON open, so that it cannot pass for whole.
func (l *listWriter) end(err error) error {
	if l.json && err == nil {
		if l.count == 0 {
			l.out.WriteString("[")
		}
		l.out.WriteString("]\n")
	}
	return errors.Join(err, l.out.Flush())
}
