package archive

import (
	"fmt"
	"io/fs"
	"regexp"
	"strconv"
	"strings"
)

// This file sees to the permissions and time of a restore's target. What a run has yet to do about those is in its marker, for the next.

const (
	topIsOwnLine = "This folder is to get the stored permissions and time.\n"
	topModeLine  = "This folder is to get back the permissions %03o.\n"
)

var topModePattern = regexp.MustCompile(`(?m)^This folder is to get back the permissions ([0-7]{3})\.$`)

// takeTop decides what the target is to get in the end, and makes it writable until then. It is called once the top has been swept.
func (r *restorer) takeTop(made bool) error {
	info, err := r.root.Stat(".")
	if err != nil {
		return err
	}
	perm := info.Mode().Perm()
	for _, marker := range r.markers {
		if !r.Sync && !r.covers(marker) {
			continue
		}
		if file, _, err := openFile(r.root, marker); err == nil {
			text := make([]byte, 4096)
			n, _ := file.Read(text)
			file.Close()
			made = made || strings.Contains(string(text[:n]), "\n"+topIsOwnLine)
			if m := topModePattern.FindSubmatch(text[:n]); m != nil {
				was, _ := strconv.ParseUint(string(m[1]), 8, 32)
				if fs.FileMode(was)|0o700 == info.Mode().Perm() { // or else its owner has changed them since
					perm = fs.FileMode(was)
				}
			}
		}
	}
	if info.Mode()&0o700 != 0o700 && r.root.Chmod(".", info.Mode()|0o700) != nil {
		perm |= 0o700 // it is another user's, and so has nothing to get back
	}
	if own := r.folder.own; own != nil && (made || r.Sync) {
		r.top = &enteredDir{perm: own.Perm, modified: own.Modified}
	} else if perm&0o700 != 0o700 {
		r.top = &enteredDir{perm: perm, found: true}
	}
	if made && r.top != nil {
		return r.mark("")
	}
	return nil
}

// topLine returns what a marker says of the target.
func (r *restorer) topLine() string {
	if r.top == nil {
		return ""
	} else if r.top.found {
		return fmt.Sprintf(topModeLine, uint32(r.top.perm))
	}
	return topIsOwnLine
}
