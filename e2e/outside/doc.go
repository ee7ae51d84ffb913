// Package outside checks Lanternpost as a stranger's script would. It imports
// nothing of the project: it builds the two programs, runs them, records what
// clients send and get back while nodes fail, and judges that record with rules
// taken from the documents alone. With -long it also asks for the verdict all
// the while, and judges that against the calls and the faults.
//
// The whole check, with the slow faults and the scenarios for lanternlab, is
//
//	go test ./e2e/outside -v -count=1 -timeout 30m -long
//
// TestEveryPromise, among those, ends with a table of the promises. See docs/promises.md.
//
// A test that fails keeps its network's folder and its record, and says where.
package outside
