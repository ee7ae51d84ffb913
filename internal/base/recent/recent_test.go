package recent

import "testing"

func TestWhatIsUsedStaysAndTheRestIsBounded(t *testing.T) {
	m := New[int, int](10)
	for i := range 1000 {
		m.Put(i, i)
		if _, ok := m.Get(0); !ok {
			t.Fatalf("forgot an entry in constant use, after %d others", i)
		}
	}
	if n := len(m.Values(1000)); n > 10 {
		t.Errorf("holds %d entries, limit 10", n)
	}
	m.Delete(0)
	if _, ok := m.Get(0); ok {
		t.Error("kept a deleted entry")
	}
}
