//go:build relay

package upload

// viaRelay has the writer send the whole block to the one member with the fastest uplink, as an untrusted relay
// from which all the others fetch it. It is here to be measured against stripes: build with -tags relay.
const viaRelay = true
