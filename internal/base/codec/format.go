package codec

import (
	"bytes"
	"fmt"
)

// A Format is a kind of file. Each such file starts with the magic and then the
// version, so that a program can tell a newer file from a damaged one.
type Format struct {
	Name    string // for errors, such as "proof file"
	Magic   string
	Version byte
}

// Header returns the bytes with which a file starts.
func (f Format) Header() []byte { return append([]byte(f.Magic), f.Version) }

// CutHeader returns what follows the header of a file.
func (f Format) CutHeader(file []byte) ([]byte, error) {
	rest, ok := bytes.CutPrefix(file, []byte(f.Magic))
	if !ok || len(rest) == 0 {
		return nil, fmt.Errorf("not a %s", f.Name)
	}
	if rest[0] != f.Version {
		return nil, fmt.Errorf("format version %d, but this program reads version %d", rest[0], f.Version)
	}
	return rest[1:], nil
}

// Encode returns the file that holds v.
func (f Format) Encode(v Value) []byte { return Append(f.Header(), v) }

// Decode fills v, a zero value, from a whole file. Byte slices in v alias the file.
func (f Format) Decode(file []byte, v Value) error {
	body, err := f.CutHeader(file)
	if err != nil {
		return err
	}
	return Decode(body, v)
}

// RefuseNewer returns an error if a file names a later version, for a caller that passes over damage. If that version
// is not the very next, and the rest is a sound file of this one, it is taken for damage. It may fill v, a zero value.
func (f Format) RefuseNewer(file []byte, v Value) error {
	rest, ok := bytes.CutPrefix(file, []byte(f.Magic))
	if !ok || len(rest) == 0 || rest[0] <= f.Version || rest[0] != f.Version+1 && Decode(rest[1:], v) == nil {
		return nil
	}
	return fmt.Errorf("the %s has format version %d, but this program reads version %d; run the newer program, or move the file away", f.Name, rest[0], f.Version)
}
