// Package manifest has the little that members and clients know of the format of folders, which is package archive's.
package manifest

import (
	"bytes"

	"lanternpost.org/lanternpost/internal/wire/record"
)

const (
	// Magic begins a manifest, and is followed by its version.
	Magic = "LPA"
	// ObjectMagic does the same for the block of an object.
	ObjectMagic = "LPO"
	// MaxBytes is the length of the longest of either.
	MaxBytes = 128 << 10

	// RosterPrefix begins the blocks that have, one in each revision, the names that may need chunks of another's.
	RosterPrefix = record.ReservedPrefix + "users/"
	// CommonRoster is the one for names whose writers have not looked which chunks those are.
	CommonRoster = RosterPrefix + "any"
)

// Fits reports whether a block of some size can be a manifest.
func Fits(size int) bool { return size > 0 && size <= MaxBytes }

// Resembles reports whether some bytes begin as a manifest of any version does. Versions are below a tab, so no text does.
func Resembles(data []byte) bool { return begins(data, Magic) }

// IsObject reports whether some bytes begin as the block of an object does.
func IsObject(data []byte) bool { return begins(data, ObjectMagic) }

// MayNameChunks reports whether some bytes begin as a manifest or an object does.
func MayNameChunks(data []byte) bool { return Resembles(data) || IsObject(data) }

func begins(data []byte, magic string) bool {
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	return ok && len(rest) > 0 && rest[0] < '\t' && Fits(len(data))
}
