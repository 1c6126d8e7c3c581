package store

import "testing"

func FuzzUnreadName(f *testing.F) {
	f.Add(unreadName("segment", hole{1, 2}))
	f.Fuzz(func(t *testing.T, name string) {
		u := unreadRecords{}
		u.addFile(name)
		for segment, holes := range u {
			if h := holes[0]; unreadName(segment, h) != name || h.first >= h.next {
				t.Fatal(u)
			}
		}
	})
}
