//go:build !relay

package upload

const viaRelay = false
