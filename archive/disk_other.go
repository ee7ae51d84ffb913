//go:build !linux

package archive

import "os"

func watchMappings(*os.File) {}
