package main

import (
	"testing"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/storage/home"
)

func TestACancelWithoutANameTakesBackADeleteThatWasCutShort(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n, dir := labtest.Start(t, localnet.DefaultPlan(4, 1)), t.TempDir()
	n.Must(home.SetGenesis(dir, n.Genesis), home.SetIdentity(dir, n.Owner))
	owner := userOf(t, dir)
	for _, name := range []string{"maps/coast", "letters/first", "letters/second"} {
		n.Put(name, []byte("saved"))
		strand(t, n, name, nil)
	}
	for _, c := range []struct {
		name  string
		flags []string
	}{
		{"maps/coast", []string{"--prefix", "maps/"}},
		{"letters/first", []string{"--by", n.Owner.Key().String(), "--prefix", "letters/", "--ignore", "letters/s"}},
		{"letters/second", []string{"--since", "1h"}},
	} {
		if got := owner.run(append([]string{"cancel", "--json"}, c.flags...)...); got != `{"cancelled":1}` {
			t.Errorf("cancel %v gives %s", c.flags, got)
		}
		owner.reads(c.name, "saved")
	}
}
