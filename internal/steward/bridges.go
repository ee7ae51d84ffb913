package steward

import (
	"errors"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/steward/epochlog"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func (s *steward) fetchBridges(from proof.Key, m *wire.FetchBridges) (*wire.Bridges, error) {
	switch {
	case len(m.Epochs) <= wire.BridgesOfAProof: // which costs about as much as to serve a volume
	case !s.isPeer(from):
		return nil, errNotAPeer
	case !s.bridgers.Take(time.Now(), from):
		return nil, errTooOften
	}
	var all record.EpochLog
	var successions []proof.Succession
	s.read(func(l *ledger.State) { all, successions = l.EpochLog(), l.Successions() })
	paths, err := s.epochLog.Bridges(all, successions, m.Epochs)
	return &wire.Bridges{Paths: paths}, err
}

// keepEpochLog fetches the volumes that were filled while this steward was away, or before its time.
func (s *steward) keepEpochLog() {
	for wait := s.timing.Heartbeat; s.sleep(wait.Std()); {
		if !s.replica.caughtUp.Load() {
			continue
		}
		all := ledger.Query(s.read, (*ledger.State).EpochLog)
		missing := s.epochLog.Missing(all)
		left := len(missing)
		for _, number := range missing {
			v, err := council.Any(rpc.NewLink(s.ctx, s.caller), s.verifier, &wire.FetchVolume{Number: number}, func(v *wire.Volume) error {
				if len(v.Epochs) != record.VolumeEpochs || epochlog.Root(v) != all.Volumes[number] {
					return errors.New("not the volume that the ledger has")
				}
				return nil
			})
			if err == nil && s.epochLog.Put(v) == nil {
				left--
			}
		}
		wait = s.timing.Stamp
		if left > 0 {
			s.Log.Warn("the epoch log is incomplete: retire no steward until it is whole", "volumes_missing", left)
		} else if len(missing) > 0 {
			s.Log.Info("the epoch log is whole", "volumes_fetched", len(missing))
		}
	}
}
