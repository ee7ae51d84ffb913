package run

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/lab/check"
	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/report"
)

// What each share leaves, by its number.
const (
	historyName = "share-%d.history"
	figuresName = "share-%d.figures.gz"
)

// Merge finds the shares of one run in and below some folders, checks their
// joint history, and adds up their figures. It writes what it makes to out.
func Merge(out string, dirs ...string) (*figures.Result, error) {
	whole, histories, err := mergeFigures(dirs)
	if err != nil {
		return nil, err
	}
	path := histories[0]
	if len(histories) > 1 {
		path = filepath.Join(out, "merged.history")
		if err := concatenate(path, histories); err != nil {
			return nil, err
		}
	}
	h, err := history.Load(path)
	if err != nil {
		return nil, err
	}
	verdict := check.Run(h)
	result := figures.NewResult(whole, h, verdict)
	if result.History, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	var page bytes.Buffer
	if err := report.Write(&page, h, verdict, result.Failures, result.Void); err != nil {
		return nil, err
	}
	result.Report = filepath.Join(filepath.Dir(result.History), "report.html")
	return result, os.WriteFile(result.Report, page.Bytes(), 0o644)
}

// mergeFigures returns the sum of the shares, and the paths of their histories.
func mergeFigures(dirs []string) (whole *figures.Part, histories []string, err error) {
	found := make(map[int]bool)
	visit := func(path string, entry fs.DirEntry, err error) error {
		var share int
		if err != nil {
			return err
		}
		if _, err := fmt.Sscanf(entry.Name(), figuresName, &share); err != nil {
			return nil
		}
		if found[share] {
			return fmt.Errorf("%s: a second share %d; keep runs in separate folders", path, share)
		}
		found[share] = true
		histories = append(histories, filepath.Join(filepath.Dir(path), fmt.Sprintf(historyName, share)))
		part, err := figures.LoadPart(path)
		if err != nil || whole == nil {
			whole = part
			return err
		}
		return whole.Merge(part)
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, nil, err
		}
	}
	if whole == nil {
		return nil, nil, fmt.Errorf("no share of a run in %v", dirs)
	}
	if len(found) < whole.Machines {
		// The checker would take the missing machines' writes for inventions.
		return nil, nil, fmt.Errorf("only %d of the run's %d shares are in %v", len(found), whole.Machines, dirs)
	}
	return whole, histories, nil
}

func concatenate(path string, parts []string) error {
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	defer out.Close()
	for _, part := range parts {
		in, err := os.Open(part)
		if err != nil {
			return err
		}
		_, err = io.Copy(out, in)
		if err := errors.Join(err, in.Close()); err != nil {
			return fmt.Errorf("copy %s: %w", part, err)
		}
	}
	return out.Close()
}
