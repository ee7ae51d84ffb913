package figures

import (
	"cmp"
	"fmt"
	"io"
	"slices"
)

// An Unread is a saved revision that its final read did not return, with what the lab then found on the disks.
// That tells a read that failed from a revision that is gone. The checker does not see it, and counts both as violations.
type Unread struct {
	Name     string `json:"name"`
	Revision string `json:"revision"`
	Error    string `json:"error"`
	// Copies counts the honest, running peers on the reader's machine whose disks gave a valid proof and bytes that match it.
	Copies int `json:"copies_on_disk"`
	// Disks is how many such peers were looked at.
	Disks int `json:"disks"`
}

// printUnread sums up what the disks showed, and names the revisions that have the fewest copies.
func printUnread(w io.Writer, unread []Unread) {
	if len(unread) == 0 {
		return
	}
	unread = slices.SortedStableFunc(slices.Values(unread), func(a, b Unread) int { return cmp.Compare(a.Copies, b.Copies) })
	fmt.Fprintf(w, "unread       %d saved revisions were not returned by their final reads; ", len(unread))
	if whole := slices.IndexFunc(unread, func(u Unread) bool { return u.Copies > 0 }); whole < 0 {
		fmt.Fprintln(w, "NONE was found on a disk")
	} else if whole > 0 {
		fmt.Fprintf(w, "%d of them were found on NO DISK\n", whole)
	} else {
		fmt.Fprintf(w, "each is whole on the disks of %d to %d honest peers\n", unread[0].Copies, unread[len(unread)-1].Copies)
	}
	for _, u := range unread[:min(len(unread), 3)] {
		fmt.Fprintf(w, "             %s at %s is on %d of %d disks: %s\n", u.Name, u.Revision, u.Copies, u.Disks, u.Error)
	}
}
