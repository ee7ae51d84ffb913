//go:build !linux

package disk

import "os"

func readCached(*os.File, []byte, int64) int { return 0 }
