package capacity_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/lab/capacity"
	"lanternpost.org/lanternpost/internal/wire/record"
)

func seat(t *testing.T, peers int, offers string, level record.Level) *capacity.Result {
	plan := capacity.Plan{Peers: peers, Seed: 7, Level: level}
	if err := plan.Offers.UnmarshalText([]byte(offers)); err != nil {
		t.Fatal(err)
	}
	r, err := plan.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAMixedFleetIsSeatedInAWeekAndUsesFourFifthsOfItsDisk(t *testing.T) {
	for offers, peers := range map[string]int{"50GB:60,2TB:40": 120, "50GB:60,500GB:20,2TB:10,10TB:10": 150, "100GB:50,300GB:50": 60, "1TB:100": 110} {
		if r := seat(t, peers, offers, 0); r.FirstFullShare < 0.8 || r.UsableShare < r.FirstFullShare-1e-9 || r.UsableShare > 1 || r.DaysToSeat == nil || *r.DaysToSeat > 7 {
			t.Errorf("%s: %+v", offers, r)
		}
	}
}

func TestTheRulesOfLevel4AreSeenToWasteLargeDisks(t *testing.T) {
	if r := seat(t, 30, "50GB:60,2TB:40", record.Level4); r.UsableShare > 0.3 {
		t.Errorf("%+v", r)
	}
}

func TestOffersAreReadAsPeopleTypeThem(t *testing.T) {
	var o capacity.Offers
	if err := o.UnmarshalText([]byte("50 GB: 60%, 1.5tb:40")); err != nil || o[0] != (capacity.Offer{Bytes: 50e9, Percent: 60}) || o[1].Bytes != 1.5e12 {
		t.Errorf("%v, %v", o, err)
	}
	for _, bad := range []string{"", "50GB", "50GB:60", "0:100", "big:100", "1TB:NaN", "1TB:-5,2TB:105"} {
		if o.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
