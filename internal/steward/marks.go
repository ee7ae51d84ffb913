package steward

import (
	"fmt"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/protocol/stewardship"
)

func marksPath(dir string) string { return filepath.Join(dir, "marks") }

func checkMarks(dir string) error {
	file, _ := os.ReadFile(marksPath(dir))
	if err := stewardship.CheckMarks(file); err != nil {
		return fmt.Errorf("%s: %w", marksPath(dir), err)
	}
	return nil
}

func loadMarks(dir string) *stewardship.Marks {
	file, _ := os.ReadFile(marksPath(dir))
	return stewardship.LoadMarks(file)
}

func saveMarks(dir string, m *stewardship.Marks) error {
	return m.Save(func(file []byte) error { return durable.WriteFile(marksPath(dir), file, 0o600) })
}

// keepMarks saves the marks once in a lease, and when the steward stops.
func (s *steward) keepMarks() {
	for running := true; running; {
		running = s.sleep(s.timing.Lease.Std())
		if err := saveMarks(s.Dir, s.peerServer.Marks); err != nil {
			s.Log.Warn("the peers' marks are not saved", "err", err)
		}
	}
}
