// Package system has the few calls on files and processes that Unix and Windows make differently.
package system

import (
	"errors"
	"slices"
)

// ErrHeld reports a lock that is held through another open file.
var ErrHeld = errors.New("the file is locked")

// IsFull reports whether a call failed for want of room on the disk, or in the user's quota.
func IsFull(err error) bool {
	return slices.ContainsFunc(FullErrors, func(full error) bool { return errors.Is(err, full) })
}

// A Request is what one of a user's processes can ask of another.
type Request string

const (
	Stop  Request = "stop"  // end in good order
	Leave Request = "leave" // as a peer, hand the data over and then end
)
