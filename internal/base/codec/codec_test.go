package codec

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

type sample struct {
	n     uint16
	flag  bool
	array [2]byte
	name  string
	data  []byte
	next  *sample
	list  []sample
}

func (s *sample) Code(c *Coder) {
	Uint(c, &s.n)
	c.Bool(&s.flag)
	c.Fixed(s.array[:])
	c.String(&s.name, 4)
	c.Bytes(&s.data, 4)
	Optional(c, &s.next)
	List(c, &s.list, 2)
}

func TestEncodingIsAsDocumented(t *testing.T) {
	s := &sample{n: 300, flag: true, array: [2]byte{7, 8}, name: "ab", data: []byte{9}, next: new(sample)}
	want := []byte{0xac, 2, 1, 7, 8, 2, 'a', 'b', 1, 9, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0}
	if got := Encode(s); !bytes.Equal(got, want) {
		t.Fatalf("encoded as %x, want %x", got, want)
	}
	var back sample
	if err := Decode(want, &back); err != nil || !reflect.DeepEqual(&back, s) {
		t.Fatalf("decoded as %+v, %v", back, err)
	}
}

func TestOnlyTheCanonicalFormDecodes(t *testing.T) {
	for name, input := range map[string][]byte{
		"truncated":      {0, 0, 0, 0, 0, 0, 0},
		"trailing byte":  {0, 0, 0, 0, 0, 0, 0, 0, 0},
		"padded integer": {0x80, 0, 0, 0, 0, 0, 0, 0, 0},
		"large integer":  {0x80, 0x80, 4, 0, 0, 0, 0, 0, 0, 0},
		"third truth":    {0, 2, 0, 0, 0, 0, 0, 0},
		"long string":    {0, 0, 0, 0, 5, 1, 2, 3, 4, 5, 0, 0, 0},
		"long list":      {0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f},
	} {
		if err := Decode(input, new(sample)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v, want ErrMalformed", name, err)
		}
	}
}

func FuzzWhatDecodesEncodesBack(f *testing.F) {
	f.Add(Encode(&sample{name: "a", list: []sample{{n: 1}}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var s sample
		if Decode(input, &s) == nil && !bytes.Equal(Encode(&s), input) {
			t.Fatalf("%x came back as %x", input, Encode(&s))
		}
	})
}
