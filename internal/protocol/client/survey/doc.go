package survey

// This file has the rules that span several files of the package. docs/design.md has the invariants that they serve.
//
// # Who is asked
//
// A survey asks every peer that the stewards list. With the stewards out of reach, the seats are those of the signed
// charters that peers show, and never those that peers claim. If those do not cover every block, the rest come from the
// newest signed directory that is shown, once more than f peers have answered.
//
// # How the answers are weighed
//
//   - A figure of the ledger's is the highest that more stewards give than can be lying.
//   - A cohort has as many revisions as its (f+1)th highest claim. The backlog is the proofs by which its seats fall
//     short of that, all of a seat that does not answer, and the bytes that each peer says it wants, up to the size of
//     its cohorts.
//   - A member is silent only if it was asked and timed out. One that was busy, or still unheard when the time ran out,
//     makes its cohort's state unknown, and hides nothing that was seen of others.
//   - A liar can add a finding of its own, and cannot remove another's. A finding's count is the number of its reporters.
//   - A reported loss or omission is a lead, and is damage only if the survey's own read of the revision fails.
//   - A finding that the ledger keeps is resolved only when the ledger says so or, if it is only alleged, when more
//     than f members do.
//
// # When a chunk is lost
//
// A chunk with no holder is lost only if its cohort waits for no earlier term, and every member has denied it. A member
// does that by vouching in the open term that it has no such revision, by sending wrong bytes, or by saying that its
// copy has rotted or that it has given up fetching one. So must the former members whom they name, who are those that
// have left within the write-off time.
//
// The proof of a compressed chunk does not show that it is that chunk, so the search of a folder also reads it once. If
// the newest revision under a chunk's name is something else, or has no holder, the members are asked for the others.
