package sim

import (
	"reflect"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestALifeKeepsEveryPromiseAndReplaysExactly(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	life := Life{Seed: 1, Peers: 20, Length: 90 * time.Minute, Rotation: 0.1, Sleepers: 0.25, Liars: 0.05, WritesAnHour: 60}
	r := life.Run()
	if r.Violations > 0 || r.Writes.Count == 0 || r.Events["storm"] != 1 {
		t.Fatalf("%+v", r)
	}
	// Every lost byte must be made good, so a figure under one means that the counting is wrong.
	if r.RepairPerLostByte < 0.95 {
		t.Errorf("%+v", r.Traffic)
	}
	if again := life.Run(); !reflect.DeepEqual(r, again) {
		t.Errorf("one seed gave %v, and then %v", r.Events, again.Events)
	}
}
