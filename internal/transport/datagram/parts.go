package datagram

import (
	"slices"

	"lanternpost.org/lanternpost/internal/base/recent"
)

// This file is how a request travels that is too long for one packet. Its parts are sent together, and
// have no congestion control of their own. Only the last draws an answer, and only the last is retransmitted
// unasked: a server that lacks any of the others says "again".

const (
	// maxParts carry a block of 8 KB with its proposal, or most proofs.
	maxParts = 12
	// MaxLongRequestBytes is the longest request of several parts.
	MaxLongRequestBytes = maxParts * MaxRequestBytes

	// A part's number, and whether more follow, take the upper bits of its length.
	partShift = 11
	moreParts = 1 << 15

	// maxPartial bounds the requests that lack a part. They usually wait for microseconds, and for a round trip at most.
	maxPartial = 256
)

// appendAsks appends the packets of an ask. Unless whole is set, it leaves out all parts of the request but the last.
func (k *Keyring) appendAsks(b []byte, p *path, a ask, pad, whole bool) []byte {
	for ; len(a.request) > MaxRequestBytes; a.part, a.request = a.part+1, a.request[MaxRequestBytes:] {
		if whole { // padded, since packets that leave in one batch must be of one size
			b = k.appendAsk(b, p.pair, ask{call: a.call, cookie: a.cookie, request: a.request[:MaxRequestBytes], part: a.part, more: true}, true)
		}
	}
	return k.appendAsk(b, p.pair, a, pad)
}

// partials are the first parts of the requests that a server has yet to get whole.
type partials struct {
	*recent.Map[callKey, *[maxParts][]byte]
}

// join takes one part of a request from a verified ask. It returns the request if that was the last part and none is missing.
func (ps partials) join(key callKey, a ask) []byte {
	parts, ok := ps.Get(key)
	if !ok {
		parts = new([maxParts][]byte)
		ps.Put(key, parts)
	}
	if a.more {
		parts[a.part] = slices.Clone(a.request)
		return nil
	}
	if slices.ContainsFunc(parts[:a.part], func(part []byte) bool { return part == nil }) {
		return nil
	}
	ps.Delete(key)
	parts[a.part] = a.request
	return slices.Concat(parts[:a.part+1]...)
}
