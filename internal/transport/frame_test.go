package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
)

func frameOf(t testing.TB, call uint32, m wire.Message) []byte {
	frame, err := newFrame(m)
	must(t, err)
	return numbered(frame, call)
}

func claiming(length int, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, wire.Version<<24|uint32(length)), frame[4:]...)
}

func readFrame(r *bufio.Reader) (header, []byte, error) {
	h, err := readHeader(r)
	if err != nil {
		return h, nil, err
	}
	body, err := readBody(r, h)
	return h, body, err
}

func TestFrameFormatIsFixed(t *testing.T) {
	if got, want := frameOf(t, 7, &wire.Done{}), []byte{wire.Version, 0, 0, 1, 0, 0, 0, 7, 2}; !bytes.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestBadFrameEndsOnlyItsStream(t *testing.T) {
	good := frameOf(t, 1, query(1))
	s := server(t, library)
	for name, bad := range map[string]struct {
		frame []byte
		want  error
	}{
		"newer version":         {append([]byte{wire.Version + 1}, good[1:]...), errVersion},
		"empty":                 {claiming(0, good), codec.ErrOversized},
		"too long for its kind": {claiming(wire.MaxBytes(good[headerBytes])+1, good), codec.ErrOversized},
		"too long for any":      {append(claiming(1<<24-1, good[:headerBytes]), 255), codec.ErrOversized},
		"truncated header":      {good[:5], io.EOF},
		"truncated message":     {good[:len(good)-1], io.ErrUnexpectedEOF},
	} {
		if _, _, err := readFrame(bufio.NewReader(bytes.NewReader(bad.frame))); !errors.Is(err, bad.want) {
			t.Errorf("%s: got %v, want %v", name, err, bad.want)
		}
		c := client(t)
		st, err := c.open(contact(s), wire.Read)
		must(t, err)
		st.Write(bad.frame)
		st.(interface{ CloseWrite() error }).CloseWrite()
		reply, _ := io.ReadAll(st)
		if bad.want == errVersion {
			reply = bytes.TrimPrefix(reply, []byte{wire.Version})
		}
		if len(reply) > 0 {
			t.Errorf("%s: answered with %v", name, reply)
		}
		must(t, fetch(c, contact(s), 1))
	}
}

func TestACallerOfAnotherVersionIsToldSo(t *testing.T) {
	s, c := server(t, library), client(t)
	for _, class := range []wire.Class{wire.Read, wire.Write} {
		st, err := c.open(contact(s), class)
		must(t, err)
		st.Write(append([]byte{wire.Version + 1}, frameOf(t, 1, query(1))[1:]...))
		if told, err := bufio.NewReader(st).ReadByte(); told != wire.Version {
			t.Fatalf("%v: answered with %v, %v", class, told, err)
		}
		st.Close()
		must(t, fetch(c, contact(s), 1))
	}
	if _, _, err := readFrame(bufio.NewReader(bytes.NewReader([]byte{wire.Version + 1}))); !errors.Is(err, errVersion) {
		t.Errorf("such an answer is taken for %v", err)
	}
}

// Such a node sends its version alone, and then waits for the caller to hang up.
func TestACallerSeesAnotherVersionWithoutWaitingForMore(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	go far.Write([]byte{wire.Version - 1})
	deadline := time.Now().Add(patience)
	must(t, near.SetReadDeadline(deadline))
	if _, err := readHeader(bufio.NewReader(near)); !errors.Is(err, errVersion) || time.Now().After(deadline) {
		t.Errorf("with %v left, the answer is taken for %v", time.Until(deadline), err)
	}
}

func TestBadMessageFailsOnlyItsCall(t *testing.T) {
	unknown, malformed := frameOf(t, 0, query(1)), frameOf(t, 1, query(1))
	unknown[headerBytes], malformed[len(malformed)-1] = 255, 9
	wrongClass := frameOf(t, 2, &wire.Done{})

	st, err := client(t).open(contact(server(t, library)), wire.Read)
	must(t, err)
	_, err = st.Write(slices.Concat(unknown, malformed, wrongClass, frameOf(t, 3, query(1))))
	must(t, err)
	r := bufio.NewReader(st)
	for range 4 {
		h, body, err := readFrame(r)
		must(t, err)
		reply, err := wire.Decode(body)
		must(t, err)
		failure, failed := reply.(*wire.Failure)
		if failed != (h.call < 3) || failed && failure.Reason != wire.ErrInvalid {
			t.Errorf("call %d: %v", h.call, reply)
		}
	}
}

func TestCallerThatNeverReadsIsDropped(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	s := server(t, library)
	st, err := client(t).open(contact(s), wire.Read)
	must(t, err)
	requests := bytes.Repeat(frameOf(t, 1, &wire.Query{MaxBytes: 100_000}), 100)
	for err == nil {
		_, err = st.Write(requests)
	}
	must(t, fetch(client(t), contact(s), len(content)))
	if sent := s.Traffic().Out[wire.Read]; sent > 8<<20 {
		t.Fatalf("%d bytes were sent to a caller that read none", sent)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(slices.Concat(frameOf(f, 1, query(9)), frameOf(f, 2, &wire.Done{})))
	f.Add(claiming(1<<20, frameOf(f, 1, &wire.Bytes{})))
	f.Fuzz(func(t *testing.T, input []byte) {
		for r := bufio.NewReader(bytes.NewReader(input)); ; {
			h, body, err := readFrame(r)
			if len(body) > wire.MaxMessageBytes {
				t.Fatalf("allocated %d bytes", len(body))
			}
			if err != nil {
				return
			}
			if m, err := wire.Decode(body); err == nil && !bytes.HasPrefix(input, frameOf(t, h.call, m)) {
				t.Fatalf("%T does not encode as it came", m)
			}
			input = input[headerBytes+h.length:]
		}
	})
}
