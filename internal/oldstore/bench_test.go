package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	disk "harborline.example/voltmesh/internal/olddisk"
)

// BenchmarkCommit adds 300-byte records to a store that holds 100,000 and has deleted as many. A node's own keys come
// in order, and those that it keeps for friends are scattered.
func BenchmarkCommit(b *testing.B) {
	for _, order := range []string{"ordered", "scattered"} {
		rng, r, count := rand.New(rand.NewPCG(1, 2)), open(b, b.TempDir()), 0
		add := func(prefix string, n int) []disk.Change {
			changes := make([]disk.Change, n)
			for i := range changes {
				key := uint64(count)
				if count++; order == "scattered" {
					key = rng.Uint64()
				}
				changes[i] = disk.Change{Key: fmt.Sprintf("%s%016x", prefix, key), Value: make([]byte, 300)}
			}
			check(b, r.commit(changes...))
			return changes
		}
		var gone []disk.Change
		for range 100 {
			add("a", 1000)
			for _, c := range add("b", 1000) {
				gone = append(gone, disk.Change{Key: c.Key})
			}
		}
		info, err := os.Stat(r.path)
		check(b, err)
		for i := 0; i < len(gone); i += 1000 {
			check(b, r.commit(gone[i:i+1000]...))
		}
		for _, n := range []int{1, 100} {
			b.Run(fmt.Sprint(order, "/", n), func(b *testing.B) {
				for b.Loop() {
					add("a", n)
				}
				b.ReportMetric(float64(info.Size()>>20), "file-MiB")
			})
		}
	}
}
