package transport

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The first query is not answered until all the others have been.
func TestQueriesThatWaitForCompanyGetTheirOwnReplies(t *testing.T) {
	for _, streamsOnly := range []bool{false, true} {
		release := make(chan struct{})
		s := server(t, rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
			switch size := request.(*wire.Query).MaxBytes; {
			case size == 0:
				<-release
			case size%2 == 0:
				return &wire.Head{Size: size}
			}
			return wire.Fail(wire.ErrMissing)
		}))
		s.inlineFrom.Store(1 << 62) // so that a handler may block
		c := start(t, Config{StreamsOnly: streamsOnly}, nil)
		var answers []<-chan rpc.Answer
		for size := range 3*wire.MaxBatch + 2 {
			answers = append(answers, begin(c, contact(s), query(size), patience))
		}
		for size := len(answers) - 1; size >= 0; size-- {
			if size == 0 {
				close(release)
			}
			head, err := rpc.As[*wire.Head](<-answers[size])
			if found := size > 0 && size%2 == 0; found && (err != nil || int(head.Size) != size) || !found && !errors.Is(err, wire.ErrMissing) {
				t.Errorf("query %d got %+v, %v", size, head, err)
			}
		}
	}
}

func TestAShortReplyToABatchStillEndsEveryQuery(t *testing.T) {
	var got []error
	r := outgoing{done: func(reply wire.Message, err error) {
		_, err = rpc.As[*wire.Head](rpc.Answer{Reply: reply, Err: err})
		got = append(got, err)
	}}
	unpack([]outgoing{r, r}, &wire.BatchReply{Replies: [][]byte{wire.Append(nil, new(wire.Head))}}, nil)
	if len(got) != 2 || !errors.Is(got[0], wire.ErrInvalid) || !errors.Is(got[1], wire.ErrInvalid) {
		t.Fatal(got)
	}
}
