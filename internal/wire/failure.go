package wire

import (
	"errors"
	"fmt"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
)

func init() {
	define[Failure](1, Control, small)
	define[Done](2, Control, small)
}

// Done is the reply that has nothing to say but yes.
type Done struct{}

func (*Done) Code(*codec.Coder) {}

// A Reason is why a request failed. Test for one with errors.Is.
type Reason uint8

const (
	ErrInternal     Reason = iota // the node's own trouble
	ErrBusy                       // over a budget or a queue's length; try later
	ErrInvalid                    // a bad proof, signature or request
	ErrUnsupported                // not a request for this kind of node
	ErrMissing                    // the node lacks what was asked for, or needs the bytes
	ErrNotSeated                  // the block is none of this peer's business
	ErrUnregistered               // the ledger knows no such collection
	ErrForbidden                  // a writer, peer or invitation without the right
	ErrFull                       // no room on disk
	ErrQuota                      // the collection has used its quota
	ErrRetained                   // the collection's retention has yet to pass
	reasons
)

func (r Reason) Error() string {
	return [reasons]string{
		"internal error", "busy", "invalid request", "unsupported request", "missing",
		"not seated for this block", "collection is not registered", "not allowed",
		"disk full", "collection is over its quota", "the retention has not passed",
	}[r]
}

const maxDetailBytes = 400

// A Failure is the reply to a request that could not be met.
type Failure struct {
	Reason Reason
	Detail string // for people; the sender may lie
}

// Fail returns the reply that reports err, under the Reason that err wraps.
func Fail(err error) *Failure {
	f := new(Failure)
	errors.As(err, &f.Reason)
	detail := strings.TrimPrefix(strings.TrimPrefix(err.Error(), f.Reason.Error()), ": ")
	f.Detail = detail[:min(len(detail), maxDetailBytes)]
	return f
}

func (f *Failure) Code(c *codec.Coder) {
	codec.Uint(c, &f.Reason)
	c.Require(f.Reason < reasons, "unknown reason")
	c.String(&f.Detail, maxDetailBytes)
}

func (f *Failure) Unwrap() error { return f.Reason }

func (f *Failure) Error() string {
	if f.Detail == "" {
		return f.Reason.Error()
	}
	return fmt.Sprintf("%v: %q", f.Reason, f.Detail)
}
