package cli

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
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

// notPaths are the names of the arguments whose text is no local path. An invitation may be a file's name, which is only read.
var notPaths = strings.Fields(`alive allow-host announce cohort consensus exclude gateway grant ignore invitation listen metrics name note notify
	operator path pattern prefix region remove seed shell steward timing title words`)

func TestEveryArgumentThatIsAPathIsChecked(t *testing.T) {
	_ = kong.Visit(newParser(new(grammar)).Model, func(node kong.Visitable, next kong.Next) error {
		if v, ok := node.(*kong.Value); ok {
			kind := v.Target.Type()
			for kind.Kind() == reflect.Pointer || kind.Kind() == reflect.Slice {
				kind = kind.Elem()
			}
			harmless := slices.Contains(notPaths, v.Name) && (v.Name == "invitation" || !isLocalPath(v))
			writes := v.Tag.PlaceHolder == "OUT" || v.Tag.Short == 'o'
			if kind.Kind() == reflect.String && !v.Tag.Has("path") && !harmless {
				t.Errorf("%s (%s) needs a path tag, or a place in notPaths", v.ShortSummary(), v.Help)
			} else if writes && !slices.Contains([]string{"out", "genesis", "key"}, v.Tag.Get("path")) {
				t.Errorf("%s (%s) is written, and its path tag does not say so", v.ShortSummary(), v.Help)
			}
		}
		return next(nil)
	})
}
