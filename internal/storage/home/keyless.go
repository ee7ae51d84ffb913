package home

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file knows a home that has lost its key, and a store that is reached by another path than its home's.

var (
	// storeNames matches what a store keeps in its folder, which may be the top of a disk and hold other things too.
	storeNames = regexp.MustCompile(`(?i)^(lock|index|spare|v\d+-(format|has-set-aside|\d+-[0-9a-f]{16}\.log.*))$`)
	// segmentName has a random marker in it, so no two stores share one.
	segmentName = regexp.MustCompile(`^v\d+-\d+-[0-9a-f]{16}\.log$`)
)

func storeKeeps(name string) bool { return storeNames.MatchString(strings.TrimRight(name, ". ")) }

// Reserved returns the test for the names that belong to the home or the store in dir, or nil if there is neither.
//
// Without a key, either is known by its traces, and a backup has those too. So dir is taken for a copy of a backup if no
// daemon runs there and inBackup is true of every trace. That is given paths below dir, and may be nil if there is no backup.
func Reserved(dir string, inBackup func(trace string) (bool, error)) (func(name string) bool, error) {
	if IsHome(dir) {
		return Keeps, nil
	}
	keeps, traces := Keeps, homeTraces(dir)
	if len(traces) == 0 {
		keeps, traces = storeKeeps, storeTraces(dir)
	}
	if len(traces) == 0 {
		return nil, nil
	} else if inBackup == nil || Holder(dir) != 0 {
		return keeps, nil
	}
	for _, trace := range traces {
		if has, err := inBackup(trace); err != nil || !has {
			return keeps, err
		}
	}
	return nil, nil
}

// ReservedName returns which own file or folder of a home or a store a path leads to or into, if any. Neither needs a key in sight.
func ReservedName(path string) string {
	return ownName(path, func(dir, name string) bool {
		if !Keeps(name) && !storeKeeps(name) {
			return false
		}
		keeps, _ := Reserved(dir, nil) // only inBackup can fail
		return keeps != nil && keeps(name)
	})
}

// homeTraces is tracesOfKey as paths below dir. Most are names that anybody might use, so they count only beside has-floors or a genesis.
func homeTraces(dir string) (traces []string) {
	paths := tracesOfKey(dir)
	if len(paths) == 0 {
		return nil
	} else if !slices.Contains(paths, floorsTracePath(dir)) {
		if _, err := Genesis(dir); err != nil {
			return nil
		}
	}
	for _, path := range paths {
		trace, _ := filepath.Rel(dir, path)
		traces = append(traces, trace)
	}
	return traces
}

// storeTraces returns the segments of a store's log.
func storeTraces(dir string) (traces []string) {
	if info, err := os.Stat(lockPath(dir)); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if segmentName.MatchString(e.Name()) {
			traces = append(traces, e.Name())
		}
	}
	return traces
}
