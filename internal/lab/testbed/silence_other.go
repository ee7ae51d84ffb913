//go:build !linux

package testbed

import "errors"

func deafen(int) (release func(), err error) { return nil, errors.ErrUnsupported }
