package cli

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

func TestRoutineOrdersHideNoOthers(t *testing.T) {
	var orders []orderResult
	for i := range 500 {
		orders = append(orders, orderResult{Name: fmt.Sprint("backup/locks/", i), Bytes: 2000, Writer: proof.Key{1}})
	}
	orders = append(orders,
		orderResult{Name: "backup/locks/x", Bytes: 10, Writer: proof.Key{2}},
		orderResult{Name: "backup/locks/y", Bytes: 20, Writer: proof.Key{1}, Chunks: 1, Needed: true},
		orderResult{Name: "maps", Bytes: 5e6, Writer: proof.Key{1}})
	var got []string
	for _, line := range sumUp(orders) {
		got = append(got, fmt.Sprint(line.Name, " ", line.summed, " ", line.Bytes))
	}
	if want := "[maps 0 5000000 backup/locks/* 500 1000000 backup/locks/y 0 20 backup/locks/x 0 10]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestATimeIsADateOrHowLongAgo(t *testing.T) {
	day := time.Date(2020, 1, 31, 0, 0, 0, 0, time.Local)
	for text, want := range map[string]time.Time{"2020-01-31": day, " 2020-01-31 14:00": day.Add(14 * time.Hour), "3d": time.Now().Add(-72 * time.Hour)} {
		var got pastTime
		if err := got.UnmarshalText([]byte(text)); err != nil || got.Sub(want).Abs() > time.Minute {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "yesterday", "31/01/2020", "2999-01-01", "-3d"} {
		if err := new(pastTime).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q passed for a time", text)
		}
	}
}
