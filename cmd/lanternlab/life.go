package main

import (
	"errors"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
	"time"

	"lanternpost.org/lanternpost/internal/lab/sim"
)

type lifeCommand struct {
	Days  float64 `default:"7" help:"How long to live, in days of virtual time." placeholder:"N"`
	Peers int     `default:"200" help:"How many volunteers there are at a time." placeholder:"N"`
	Seed  uint64  `default:"1" help:"The same seed gives the same run." placeholder:"S"`

	Rotation float64 `default:"5" help:"The percentage of peers that go for good in each period." placeholder:"PERCENT"`
	Per      string  `default:"hour" enum:"hour,day" help:"That period: hour or day."`
	Sleepers float64 `default:"25" help:"The percentage of peers that sleep eight hours a night." placeholder:"PERCENT"`
	Liars    float64 `default:"5" help:"The percentage of peers that lie. As many again withhold." placeholder:"PERCENT"`
	Writes   float64 `default:"120" help:"Writes an hour. There are about three reads for each." placeholder:"N"`

	// Story and Profile show why a call missed, and where the time goes. Neither gain was measured. They are off because the
	// figures need neither. Give them to look into a run. No journal entry covers them; journal/life.md covers the run.
	Story   bool   `help:"Tell every event on stderr."`
	Profile string `help:"Write a CPU profile to this file." placeholder:"FILE"`
}

func (c *lifeCommand) Run(out *output) error {
	if c.Days <= 0 || c.Peers < 10 || min(c.Rotation, c.Sleepers, c.Liars, c.Writes) < 0 || c.Liars > 50 {
		return usageError{errors.New("want some days, at least 10 peers, no negative rate, and at most 50% of liars")}
	}
	life := sim.Life{
		Seed: c.Seed, Peers: c.Peers, Length: time.Duration(c.Days * 24 * float64(time.Hour)),
		Rotation: c.Rotation / 100, Sleepers: c.Sleepers / 100, Liars: c.Liars / 100, WritesAnHour: c.Writes, Progress: os.Stderr,
	}
	if c.Per == "day" {
		life.Rotation /= 24
	}
	if c.Story {
		life.Trace = os.Stderr
	}
	if c.Profile != "" {
		file, err := os.Create(c.Profile)
		if err == nil {
			defer file.Close()
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	signal.Reset(syscall.SIGINT, syscall.SIGTERM) // there is nothing to clean up, so let them end it
	result := life.Run()
	err := out.print(result, result.Print)
	if err == nil && result.Violations > 0 {
		return errFailed
	}
	return err
}
