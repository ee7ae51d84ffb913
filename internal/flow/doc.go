package flow

// This file says where each mechanism of load is. "Load" in docs/design.md says what each decides.
//
// A request is read if its sender has credit, and takes memory as its bytes arrive. If its reply will be long, it waits
// for the uplink before the disk is read. Then it waits for a processor. Every refusal is a plain "busy".
//
// An account is one public address, which is a /48 of IPv6, or one known node. A caller that comes through a relay has
// one by its identity. A peer knows its neighbours and the stewards, and a steward knows all admitted peers and
// stewards.
//
//	mechanism          here                       elsewhere
//	fair queue         queue.go, requests.go      transport/scheduler.go
//	credit             credit.go                  transport/window.go
//	pools              pool.go                    transport/serve.go, transport/p2p/gate.go
//	token buckets      bucket.go, fairbucket.go
//	shaper             shaper.go, uplink.go       transport/uplink.go, peer/guess.go
//	its pings          sounding.go                transport/sounder.go
//	pacer              pacer.go                   protocol/peer/repair/fetch/download.go
//	vote hold          contention.go              peer/handle.go
//	caches                                        peer/hot
//	HTTP connections                              app/gateway/serve.go
//
//	deadline           deadline.go                transport/progress.go
//	concurrency limit  limit.go                   package client
//	throttle           throttle.go                protocol/client/quorum/busy.go
//	retry budget       peers.go                   protocol/common/gather
//	backoff                                       protocol/client/quorum/client.go and termwait.go
//	round trips        peers.go, rtt.go           protocol/client/quorum/wait_times.go and search.go
//	congestion window  sendwindow.go              transport/datagram/window.go
//	choice of way                                 transport/choose.go and batch.go
//	upload plan                                   protocol/client/upload
//
// Package archive also tries a chunk that stalls under its next name, in another cohort. "add --json" counts those as
// diverted_chunks.
