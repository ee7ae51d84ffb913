package council

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestOnlyUpgradedStewardsAreAskedForTheLeaps(t *testing.T) {
	for old := range 5 {
		net := prooftest.New(5, 7)
		net.Genesis.Rules = int(record.Level7)
		link := rpctest.NewLink(time.Now(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			report := &wire.LevelReport{Levels: record.Levels{Now: record.Level7}, Runs: wire.Program{Supports: record.Level8}}
			if net.Genesis.Stewards.Seat(to.ID) < old {
				report.Runs.Supports = record.Level7
			}
			if _, ok := request.(*wire.AskLeaps); !ok {
				return &wire.Ledger{Levels: report}, time.Millisecond
			} else if report.Runs.Supports < record.Level8 {
				t.Errorf("with %d old stewards, one of them is sent what it takes for junk", old)
			}
			return &wire.Leaps{Level: record.Level7, Leaps: record.Leaps{{To: 1}}}, time.Millisecond
		})
		if told, err := Leaps(link, net.Verifier()); err != nil || (len(told.Leaps) == 1) != (old <= 1) {
			t.Errorf("with %d old stewards: %+v, %v", old, told, err)
		}
	}
}

func TestNoStewardAloneMovesTheDateAhead(t *testing.T) {
	for liar := range 4 {
		net := prooftest.New(5, 7)
		net.Genesis.Rules = int(record.Level8)
		link := rpctest.NewLink(time.Now(), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			seat := net.Genesis.Stewards.Seat(to.ID)
			date := proof.Time(100 + seat)
			if seat == liar {
				date = 1e15
			}
			return &wire.Leaps{Level: record.Level8, Date: date}, time.Duration(1+seat) * time.Millisecond
		})
		if told, err := Leaps(link, net.Verifier()); err != nil || told.Date < 100 || told.Date > 103 {
			t.Errorf("when steward %d lies: %+v, %v", liar, told, err)
		}
	}
}
