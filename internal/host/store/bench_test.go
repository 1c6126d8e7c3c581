package store

import (
	"math/rand/v2"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

func BenchmarkCommit(b *testing.B) {
	r, record := start(b, newNode(b)), numbered(1, 400)
	b.ReportAllocs()
	for b.Loop() {
		r.add(disk.Own, record...)
	}
}

func BenchmarkLogOf200MB(b *testing.B) {
	const records = 500_000
	r, batch := start(b, newNode(b)), numbered(1000, 400)
	for range records / len(batch) {
		r.add(disk.Own, batch...)
	}
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			r.reopen()
		}
	})
	b.Run("read in order", func(b *testing.B) {
		for i := uint64(0); b.Loop(); i++ {
			r.Read(disk.Own, 1+i%records)
		}
	})
	b.Run("read anywhere", func(b *testing.B) {
		for b.Loop() {
			r.Read(disk.Own, 1+rand.Uint64N(records))
		}
	})
}
