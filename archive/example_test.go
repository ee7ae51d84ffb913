package archive_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"testing/fstest"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/labtest"
)

func Example() {
	home, stop := labtest.Home() // such as ~/.lanternpost/local/home, after "lanternpost up"
	defer stop()
	letters, restored := filepath.Join(home, "letters"), filepath.Join(home, "restored")
	os.CopyFS(letters, fstest.MapFS{"1851/may.txt": {Data: []byte("Dear Ada,")}, "index.txt": {}})

	c, err := client.Open(home)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	folder, err := archive.New(c, 0).Add(ctx, letters, "letters", archive.AddOptions{})
	if err != nil {
		log.Fatal(err)
	}
	if err := folder.Restore(ctx, restored, archive.RestoreOptions{}); err != nil {
		log.Fatal(err)
	}
	text, _ := os.ReadFile(filepath.Join(restored, "1851", "may.txt"))
	fmt.Printf("%d files; one begins %q\n", folder.Files, text)
	// Output: 2 files; one begins "Dear Ada,"
}
