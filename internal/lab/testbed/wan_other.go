//go:build !linux

package testbed

import (
	"context"
	"errors"
	"net/netip"
	"time"
)

var errNoWAN = errors.New("a wan needs Linux")

type delayLine struct{}

func (*delayLine) open(*WAN, func(from, to *site) (time.Duration, bool)) error { return errNoWAN }
func (*delayLine) plugIn(*site, netip.Addr, float64, time.Duration) error      { return errNoWAN }
func (*delayLine) probe(context.Context, func(time.Duration)) error            { return errNoWAN }
func (*delayLine) close()                                                      {}
