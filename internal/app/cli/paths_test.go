package cli

import (
	"os"
	"testing"
)

func TestTwoSpellingsAreTwoFilesOnlyIfBothAreListed(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"in", "IN."} {
		if err := os.WriteFile(dir+"/"+name, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if one := spellOneName(dir+"/in", dir+"/IN."); one != (name == "in") {
			t.Errorf("once %s is made, they are one file: %v", name, one)
		}
	}
}
