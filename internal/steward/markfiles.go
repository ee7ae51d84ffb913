package steward

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
)

// markFiles keeps the peers' marks on disk: all of them as they once were in the file marks, and the changes since in marks.log.
// The version of the first stands for both. It is not safe for concurrent use.
type markFiles struct {
	dir      string
	disks    mounts.Points // on the way to dir
	log      *os.File      // nil unless it ends in a whole record
	logBytes int64
	logFile  fs.FileInfo
	allFile  fs.FileInfo
}

func marksPath(dir string) string    { return filepath.Join(dir, "marks") }
func marksLogPath(dir string) string { return marksPath(dir) + ".log" }

// Earlier programs held room in a spare file, and had the marks under the former name while the two changed places.
func spareMarksPath(dir string) string  { return marksPath(dir) + ".spare" }
func formerMarksPath(dir string) string { return marksPath(dir) + ".former" }

func checkMarks(dir string) error {
	file, _ := os.ReadFile(marksPath(dir))
	if err := stewardship.CheckMarks(file); err != nil {
		return fmt.Errorf("%s: %w", marksPath(dir), err)
	}
	return nil
}

// loadMarks does without what it cannot read, since the other stewards have the marks too.
func loadMarks(dir string) *stewardship.Marks {
	file, err := os.ReadFile(marksPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		file, _ = os.ReadFile(formerMarksPath(dir))
	}
	marks := stewardship.LoadMarks(file)
	log, _ := os.ReadFile(marksLogPath(dir))
	marks.Replay(log)
	return marks
}

// The log may grow to logPerFile times the file, and to leastLogBytes in any case. So to rewrite the file adds a quarter to what is written.
const (
	logPerFile    = 4
	leastLogBytes = 1 << 20
)

// save makes every mark that has changed durable, with one sync unless the log must be begun anew.
func (f *markFiles) save(marks *stewardship.Marks) error {
	return marks.Save(func(record []byte) error {
		if f.log != nil && f.append(record) != nil {
			f.close() // nothing after a torn record would be read
		}
		// Files that were removed under a running steward would still take its writes.
		if f.log != nil && isAt(f.logFile, marksLogPath(f.dir)) && isAt(f.allFile, marksPath(f.dir)) &&
			f.logBytes < max(leastLogBytes, logPerFile*f.allFile.Size()) {
			return nil
		}
		return f.rewrite(marks.File())
	})
}

func (f *markFiles) append(record []byte) error {
	if len(record) == 0 {
		return nil
	}
	if _, err := f.log.Write(record); err != nil {
		return err
	}
	f.logBytes += int64(len(record))
	return durable.SyncData(f.log)
}

// rewrite saves all the marks, and then empties the log. After a crash between the two, the
// old log takes back only marks that it lacked, and no lease has been granted on those.
func (f *markFiles) rewrite(all []byte) (err error) {
	if err := f.disks.Check(); err != nil {
		return err
	}
	if err := durable.WriteFile(marksPath(f.dir), all, 0o600); err != nil {
		return err
	}
	f.close()
	_, _ = os.Remove(spareMarksPath(f.dir)), os.Remove(formerMarksPath(f.dir)) // if they stay, they are not read
	if err := durable.WriteFile(marksLogPath(f.dir), nil, 0o600); err != nil {
		return err
	}
	if f.allFile, err = os.Stat(marksPath(f.dir)); err != nil {
		return err
	}
	if f.logFile, err = os.Stat(marksLogPath(f.dir)); err != nil {
		return err
	}
	f.logBytes = 0
	f.log, err = os.OpenFile(marksLogPath(f.dir), os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (f *markFiles) close() {
	f.log.Close() // what matters was synced, and there may be none
	f.log = nil
}

func isAt(file fs.FileInfo, path string) bool {
	now, err := os.Stat(path)
	return err == nil && os.SameFile(file, now) && now.Mode().IsRegular() // a removed file's number may have been given to a folder
}
