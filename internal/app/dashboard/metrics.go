package dashboard

import (
	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/client"
)

var (
	stateMetric = prometheus.NewDesc("lanternpost_network_state",
		"1 for the state that the network is in, and 0 for the others.", []string{"state"}, nil)
	backlogMetric = prometheus.NewDesc("lanternpost_network_repair_backlog",
		"Copies that are still to be made.", nil, nil)
)

// A collector reports the verdict of a survey at each scrape.
type collector struct{ *dashboard }

func (collector) Describe(ch chan<- *prometheus.Desc) {
	ch <- stateMetric
	ch <- backlogMetric
}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	seen := c.watcher.look()
	for _, state := range []client.State{client.OK, client.Degraded, client.Damaged} {
		var value float64
		if state == c.judge(seen).State {
			value = 1
		}
		ch <- prometheus.MustNewConstMetric(stateMetric, prometheus.GaugeValue, value, string(state))
	}
	if seen.status != nil {
		ch <- prometheus.MustNewConstMetric(backlogMetric, prometheus.GaugeValue, float64(seen.status.Backlog))
	}
}
