package shelf

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// UploadTag returns the bytes that end the id of an upload which is made under a grant's prefix.
// The names of an upload and its parts do not have its key, so this is how members tell whose they are.
func UploadTag(prefix string) []byte {
	sum := sha256.Sum256([]byte("lanternpost/upload\x00" + prefix))
	return sum[:4]
}

// Grants reports whether a grant for a prefix of s3/BUCKET/KEY extends to a name: that of such an object, whose key is escaped
// there, or that of an upload or a part whose id has the prefix's [UploadTag]. Members go by it from level 8.
func Grants(prefix, name string) bool {
	rest, isForObjects := strings.CutPrefix(prefix, Objects)
	if !isForObjects {
		return false
	}
	var id string
	if upload, ok := strings.CutPrefix(Stem(name), Uploads); ok {
		var bucket string
		bucket, id, _ = strings.Cut(upload, "/")
		if !strings.HasPrefix(bucket+"/", rest) && !strings.HasPrefix(rest, bucket+"/") {
			return false
		}
	} else if part, ok := strings.CutPrefix(Stem(name), Parts); ok {
		id, _, _ = strings.Cut(part, "/")
	} else {
		_, key, _ := strings.Cut(rest, "/")
		_, cut := Escape(key)
		return !cut && HasPrefix(name, prefix)
	}
	return strings.HasSuffix(id, hex.EncodeToString(UploadTag(prefix)))
}
