package disk

import (
	"fmt"
	"strings"
	"testing"
)

func records(text string) (list [][]byte) {
	for word := range strings.FieldsSeq(text) {
		list = append(list, []byte(word))
	}
	return list
}

func write(m *Memory, log string, w Write) bool {
	m.Commit(log, w)
	return m.Complete(log)
}

// expect compares all that reads show. A record that is absent shows as "-".
func expect(t *testing.T, m *Memory, want string) {
	t.Helper()
	var got []string
	var used int64
	for _, log := range m.Logs() {
		first, next := m.Span(log)
		got = append(got, fmt.Sprintf("%s@%d", log, first))
		for i := first; i < next; i++ {
			record := m.Read(log, i)
			used += int64(len(record))
			if record == nil {
				record = []byte("-")
			}
			got = append(got, string(record))
		}
		if m.Read(log, first-1) != nil || m.Read(log, next) != nil {
			t.Errorf("%s has a record outside its span", log)
		}
	}
	if strings.Join(got, " ") != want || m.Room().Used != used {
		t.Fatalf("got %v with %d bytes used, want %s", got, m.Room().Used, want)
	}
}

func TestReadsSeeOnlyWritesThatSucceeded(t *testing.T) {
	m := new(Memory)
	m.Commit("b", Write{Append: records("one two three")})
	m.Commit("a", Write{Append: records("lost")})
	expect(t, m, "")
	m.Complete("b")
	m.Fail("a")
	expect(t, m, "b@1 one two three")
	m.Commit("b", Write{Append: records("four"), DropBelow: 4})
	expect(t, m, "b@1 one two three")
	m.Complete("b")
	write(m, "b", Write{DropBelow: 2})
	write(m, "a", Write{Append: records("x")})
	expect(t, m, "a@1 x b@4 four")
	write(m, "b", Write{Erase: true})
	if first, next := m.Span("b"); first != 1 || next != 1 {
		t.Error(first, next)
	}
	write(m, "b", Write{Append: records("again")})
	expect(t, m, "a@1 x b@1 again")
}

func TestACrashKeepsTheFirstFewAndDropsNothing(t *testing.T) {
	for keep, want := range []string{"_own@1 one a@1 x", "_own@1 one two a@1 x", "_own@1 one two three a@1 x"} {
		m := new(Memory)
		write(m, Own, Write{Append: records("one")})
		write(m, "a", Write{Append: records("x")})
		m.Commit(Own, Write{Append: records("two three"), DropBelow: 2})
		m.Commit("a", Write{Erase: true})
		if grew := m.Crash(func(n int) int { return min(n, keep) }); grew != (keep > 0) {
			t.Error(keep, grew)
		}
		expect(t, m, want)
		write(m, Own, Write{}) // nothing is in flight any more
	}
}

func TestAFullDiskTakesOnlyWhatFitsTheReserve(t *testing.T) {
	m := new(Memory)
	m.SetFree(3 - FullReserve)
	if write(m, "a", Write{Append: records("ab cd")}) || !write(m, "a", Write{Append: records("ab c")}) || m.Room().Free != -m.Room().Reserve {
		t.Fatal(m.Room())
	}
	if write(m, "a", Write{Append: records("d"), DropBelow: 2}) || !write(m, "a", Write{DropBelow: 2}) || !write(m, "a", Write{Append: records("ef")}) {
		t.Fatal(m.Room())
	}
	expect(t, m, "a@2 c ef")
}

func TestACloneKeepsWhatWasDurable(t *testing.T) {
	m := new(Memory)
	write(m, "a", Write{Append: records("one two three")})
	m.Commit("a", Write{Append: records("four"), DropBelow: 2})
	clone := m.Clone()
	m.Complete("a")
	m.Damage(func(_ string, index uint64) bool { return index == 3 })
	write(clone, "a", Write{Append: records("other")})
	expect(t, m, "a@2 two - four")
	expect(t, clone, "a@1 one two three other")
}

func TestASecondWriteInFlightPanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it was taken")
		}
	}()
	m := new(Memory)
	m.Commit("a", Write{})
	m.Commit("a", Write{})
}
