package main

import (
	"fmt"
	"io"

	"lanternpost.org/lanternpost/internal/lab/forecast"
)

type forecastCommand struct{}

type lossForecast struct {
	Bad    float64 `json:"bad_share"` // of newcomers
	Liar   string  `json:"liar,omitempty"`
	Hours  float64 `json:"caught_after_hours,omitempty"`
	Sudden float64 `json:"sudden_share"`
	Chance float64 `json:"yearly_chance"`
	// Unawaited is what the chance would be if no stand-in ever waited for a sleeper.
	Unawaited float64 `json:"yearly_chance_without_waiting"`
}

func (forecastCommand) Run(out *output) error {
	n, c := forecast.Target, forecast.Measured
	result := struct {
		Volunteer    forecast.Volunteer `json:"volunteer"`
		SeatRepair   float64            `json:"seat_repair_minutes"`
		LossRepair   float64            `json:"mass_loss_repair_minutes"`
		LosingABlock []lossForecast     `json:"losing_a_block"`
	}{Volunteer: n.Volunteer(c), SeatRepair: n.Repair(c, 1).Minutes(), LossRepair: n.Repair(c, n.MostSeats()).Minutes()}
	impatient := n
	impatient.MostBare = 0
	add := func(l forecast.Liar, bad float64) {
		for _, sudden := range []float64{0.1, 1} {
			share := n.Share(l, bad)
			result.LosingABlock = append(result.LosingABlock,
				lossForecast{bad, l.Name, l.Lasts.Hours(), sudden, n.Loss(c, share, sudden), impatient.Loss(c, share, sudden)})
		}
	}
	add(forecast.Liar{}, 0)
	for _, l := range n.Liars(c) {
		add(l, 0.01)
		add(l, 0.1)
	}
	return out.print(result, func(w io.Writer) {
		v := result.Volunteer
		fmt.Fprintf(w, "Extrapolated to %.0f peers, %.0f million blocks and %.0f TB, at peak load\n\n", n.Peers, n.Blocks/1e6, n.Bytes/1e12)
		fmt.Fprintf(w, "disk     %.1f GB in %.0f copies, and %.0f GB more a day unless pruned\n", v.DiskGB, v.Copies, v.GrowthGBPerDay)
		fmt.Fprintf(w, "network  %.1f Mbit/s up, %.1f down, %.1f handshakes a second\n", v.UpMbit, v.DownMbit, v.Handshakes)
		fmt.Fprintf(w, "cpu      %.3f cores\n", v.Cores)
		fmt.Fprintf(w, "repair   %.0f minutes for one seat, %.0f after losing %.0f peers\n\n", result.SeatRepair, result.LossRepair, n.MassLoss)
		fmt.Fprintln(w, "The chance that one block is lost in a year, if some newcomers keep no bytes:\n\n chance  if nobody waited for sleepers  sudden departures  liars  evicted after  each")
		for _, l := range result.LosingABlock {
			caught := "never"
			if l.Hours > 0 {
				caught = fmt.Sprintf("%.2f hours", l.Hours)
			}
			fmt.Fprintf(w, "%7.0e  %29.0e  %16.0f%%  %4.0f%%  %13s  %s\n", l.Chance, l.Unawaited, 100*l.Sudden, 100*l.Bad, caught, l.Liar)
		}
	})
}
