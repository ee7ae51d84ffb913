package cli

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestAnObstacleDoesNotStopAVoteThatPutsARaiseOff(t *testing.T) {
	levels := survey.Levels{Level: record.Level4, Next: record.Level5, From: 20, Obstacle: "three members are behind"}
	for epoch, want := range map[proof.Term]error{0: client.ErrRefused, 19: client.ErrRefused, 21: nil, 1000: nil} {
		motion := &record.Motion{Action: record.RaiseLevel, Level: record.Level5, Through: epoch}
		if err := objectionTo(motion, levels); !errors.Is(err, want) {
			t.Errorf("a vote to move the raise from epoch 20 to %d gives %v, want %v", epoch, err, want)
		}
	}
}

// The level may rise between the check and the vote, and the ledger would then take a vote that nothing has checked.
func TestAVoteForTheLevelAfterTheNextIsNotSent(t *testing.T) {
	levels := survey.Levels{Level: record.Level6, Next: record.Level7, Raisable: true}
	if objectionTo(&record.Motion{Action: record.RaiseLevel, Level: record.Level8}, levels) == nil {
		t.Error("it is sent")
	}
}
