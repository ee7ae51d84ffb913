package steward

// reportSightings tells the ledger where the peers are, so that it can keep those of one ISP apart.
func (s *steward) reportSightings() {
	for s.sleep(s.timing.Heartbeat.Std()) {
		if seen := s.peerServer.TakeSightings(); len(seen.Peers) > 0 && s.replica.caughtUp.Load() {
			if err := s.attest(seen); err != nil {
				s.Log.Debug("sightings were not taken", "err", err)
			}
		}
	}
}
