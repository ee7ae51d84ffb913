package ledger

// This file has the rules that span several files of the package. docs/design.md has the invariants that they serve.
// Times are those of the public timing.
//
// # What keeps members from holding a cohort up
//
// Every new term costs a handover, and liars can restart, depart, fall silent and claim to be full as often as they
// like.
//
//   - A peer that has restarted gets a new term after a heartbeat, or at once if its cohort cannot write without it.
//   - A handover that t members could finish is first given two and a half leases, and each further try as long again
//     as all before it.
//   - A seat goes back to a sleeper no sooner than 20 s after it was given up, unless the cohort cannot write.
//   - Leavers, full members, splits and merges do not wait for members that are merely silent. The end of a tenure
//     waits for them only for a thirty-second of its length.
//   - From level 5 a full member does not count towards the t that a cohort needs. If fewer than t have room, just
//     enough of the full give way at once, up to t in a quarter of an hour.
//
// # When a gap opens
//
// A term is made incomplete after a handover's time, or sooner if the stewards cannot hear the missing members either,
// or know that their stores are gone. So they go on listening for a leaver or a convict while a handover needs it.
// While a term waits for nothing but room, no gap is opened and none is written off.
//
// A late member needs t of the old term as well. If it cannot find them, and the cohort comes to need it, the ledger
// issues another term, which takes over from the present one alone.
//
// # What is remembered
//
// The ledger keeps the last 500,000 peers that have gone, invitations until they expire, and evictions until they are
// pardoned. A peer that it has forgotten still hands over its copies, and needs a new invitation to be seated.
//
// # Earlier levels
//
// Below level 7 every peer has 16 points, capacity counts up to 128 GiB, every tenure ends, and the number of cohorts
// at most doubles or halves in a week. Collections have no guards. A silent member keeps its seats for the whole Silence,
// a vacancy goes to the least loaded whatever it is copying, and the ledger knows no regions, addresses or churn.
//
// At level 4 charters have no horizon: a proof is anchored until its charter expires, and for good with a stamp from
// before then. All such charters are replaced when the level is raised.
