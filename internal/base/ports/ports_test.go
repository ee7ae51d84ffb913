package ports

import "testing"

func TestPoolsNeverShareAPort(t *testing.T) {
	seen := make(map[string]bool)
	for range 4 {
		var p Pool
		defer p.Release()
		for range 3 * blockPorts {
			addr, err := p.Take()
			if err != nil || seen[addr] {
				t.Fatalf("took %q, %v; taken before: %v", addr, err, seen[addr])
			}
			seen[addr] = true
		}
	}
}
