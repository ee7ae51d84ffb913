package store

import (
	"errors"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// After a failed sync, or once a part of the log has gone from under it, the index no longer says what the disk holds.
// The store then fails every call for good, and its owner opens another. A caller that wrote before the fault still has
// the old store, so no later sync can tell it that its write is durable. See journal/starting-anew.md.

// A Trail is what a store had made durable, for [Options.After].
type Trail = seglog.Trail

var errOtherLog = errors.New("the log is not the one that was last written here")

// stop takes no lock, and never waits for the disk.
func (s *Store) stop(fault error) {
	if s.fault.CompareAndSwap(nil, &fault) {
		s.roomy.Store(false)
		close(s.stopped)
	}
}

// Stopped is closed once the store has a [Store.Fault].
func (s *Store) Stopped() <-chan struct{} { return s.stopped }

// Fault returns why the store has stopped for good, or nil.
func (s *Store) Fault() error {
	if fault := s.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// Trail can be called after Close.
func (s *Store) Trail() Trail { return s.marked.Load().Trail() }

// follow readies a log that is being opened after another store. It reports whether the log has lost any of that one's records.
func follow(log *seglog.Log, o Options) (lost bool, _ error) {
	if o.After == (Trail{}) {
		return false, nil
	}
	lost = log.Departs(o.After)
	if o.ReadOnly && lost {
		return true, errOtherLog // which could not be synced, so nothing in it is known to be durable
	} else if o.ReadOnly {
		log.Ignore(o.After.To) // the disk may have refused to cut off what it had failed to sync
	}
	return lost, nil
}
