//go:build !linux

package testbed

import "errors"

type cores struct{}

func splitCores(int) (last, rest cores, err error) {
	return last, rest, errors.New("confining peers needs Linux")
}

func (*cores) confine(int) {}
