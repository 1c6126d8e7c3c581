package disk

import (
	"slices"
	"testing"
)

func keys(m *Memory, prefix, from string) (found []string) {
	for key := range m.Scan(prefix, from) {
		found = append(found, key)
	}
	return found
}

func TestOnlyCompletedBatchesAreRead(t *testing.T) {
	var m Memory
	m.Commit([]Change{{"a", []byte("1")}})
	if m.Get("a") != nil || !m.InFlight() {
		t.Fatal("a batch in flight can be read")
	}
	m.Drop()
	m.Commit([]Change{{"b", []byte("2")}, {"c", []byte("3")}, {"c", nil}})
	m.Complete()
	if got := keys(&m, "", ""); !slices.Equal(got, []string{"b"}) || m.Bytes() != 2 {
		t.Fatalf("keys %q, %d bytes", got, m.Bytes())
	}
}

func TestScanAndClone(t *testing.T) {
	var m Memory
	m.Commit([]Change{{"b2", []byte{1}}, {"a", []byte{1}}, {"b1", []byte{1}}, {"c", []byte{1}}})
	m.Complete()
	clone := m.Clone()
	m.Commit([]Change{{"b1", nil}, {"b3", []byte{1}}})
	m.Complete()
	if got := keys(clone, "b", ""); !slices.Equal(got, []string{"b1", "b2"}) {
		t.Errorf("the clone has %q", got)
	}
	if got := keys(&m, "b", "b21"); !slices.Equal(got, []string{"b3"}) {
		t.Errorf("the original has %q", got)
	}
}
