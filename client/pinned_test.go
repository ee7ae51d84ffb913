package client

import (
	"archive/zip"
	"os"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// The zip file is a writer's home as that commit's programs left it. Its network is gone, and its key guards nothing.
func TestAHomeOfB1b6facOpensWithItsKeyGrantAndFloors(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	z, err := zip.OpenReader("testdata/b1b6fac.zip")
	must(err)
	defer z.Close()
	dir := t.TempDir()
	must(os.CopyFS(dir, z))
	var collection proof.Key
	must(collection.UnmarshalText([]byte("6c487dd2e7fcdf36839e17d6ce25ed07b2c24cd38e8a12bf763f6009437ccd7c")))
	for range 2 {
		c, err := Open(dir)
		must(err)
		grant, err := home.Grant(dir, collection)
		must(err)
		if g := c.Network().Genesis(); grant.Writer != c.Collection() || !grant.IsFrom(g.Network, collection) || len(g.Successions) != 1 {
			t.Errorf("the key is %v, the grant is for %v, and %d changes of stewards are known", c.Collection(), grant.Writer, len(g.Successions))
		}
		if _, floor, err := c.In(collection).resolve("note"); err != nil || floor.String() != "2.19789917" {
			t.Errorf("the floor is %v: %v", floor, err)
		}
		must(c.Close())
	}
}
