// Package protocol holds no code. The packages below it are Lanternpost's protocol.
// The folders client, peer and steward each have one side of it, and common has what they share.
//
// They decide what to send, store and believe, and they do no I/O of their own.
// They read no clock, start no goroutine, and open no file or socket. Time and
// the network reach them through package rpc, and the disk through package store.
// That is what lets the simulator run the very code that ships, and replay any run from its seed.
package protocol
