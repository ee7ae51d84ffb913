package shelf

import (
	"fmt"
	"testing"
)

func TestAGrantExtendsOnlyToItsOwnObjectsAndUploads(t *testing.T) {
	const prefix = "s3/team/my maps/"
	own, other := fmt.Sprintf("0190-%x", UploadTag(prefix)), fmt.Sprintf("0190-%x", UploadTag("s3/team/yours/"))
	for stem, want := range map[string]bool{
		ObjectStem("team", "my maps/peru"): true, ObjectStem("team", "my map"): false, ObjectStem("other", "my maps/peru"): false,
		Uploads + "team/" + own: true, Uploads + "team/" + other: false, Uploads + "other/" + own: false,
		PartStem(own, 1): true, PartStem(other, 1): false, Parts + other + "/" + own: false, Buckets + "team": false,
	} {
		if got := Grants(prefix, stem+" #7"); got != want {
			t.Errorf("%q: %v", stem, got)
		}
	}
	if Grants("maps/", fmt.Sprintf("%s%x/00001 #7", Parts, UploadTag("maps/"))) {
		t.Error("a grant for folders extends to parts")
	}
}
