package main

import (
	"fmt"
	"io"

	"lanternpost.org/lanternpost/internal/lab/forecast"
)

type forecastCommand struct{}

func (forecastCommand) Run(out *output) error {
	n, c := forecast.Target, forecast.Measured
	result := struct {
		Volunteer  forecast.Volunteer `json:"volunteer"`
		SeatRepair float64            `json:"seat_repair_minutes"`
		LossRepair float64            `json:"mass_loss_repair_minutes"`
	}{Volunteer: n.Volunteer(c), SeatRepair: n.Repair(c, 1).Minutes(), LossRepair: n.Repair(c, n.MostSeats()).Minutes()}
	return out.print(result, func(w io.Writer) {
		v := result.Volunteer
		fmt.Fprintf(w, "Extrapolated to %.0f peers, %.0f million blocks and %.0f TB, at peak load\n\n", n.Peers, n.Blocks/1e6, n.Bytes/1e12)
		fmt.Fprintf(w, "disk     %.1f GB in %.0f copies, and %.0f GB more a day unless pruned\n", v.DiskGB, v.Copies, v.GrowthGBPerDay)
		fmt.Fprintf(w, "network  %.1f Mbit/s up, %.1f down, %.1f handshakes a second\n", v.UpMbit, v.DownMbit, v.Handshakes)
		fmt.Fprintf(w, "cpu      %.3f cores\n", v.Cores)
		fmt.Fprintf(w, "repair   %.0f minutes for one seat, %.0f after losing %.0f peers\n\n", result.SeatRepair, result.LossRepair, n.MassLoss)
		fmt.Fprintln(w, `"lanternlab year" estimates the blocks lost.`)
	})
}
