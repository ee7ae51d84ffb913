package repair

import (
	"lanternpost.org/lanternpost/internal/wire"
)

func (r *Repairer) ServeSalvage(m *wire.Salvage) (*wire.Salvaged, error) { return r.serveSalvage(m) }
