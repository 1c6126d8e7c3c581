//go:build linux

package fleet

import (
	"context"
	"errors"
	"flag"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/scenario"
)

var (
	warnedNodes = flag.Int("bulletin.nodes", 20, "the size of BenchmarkBulletin's coast")
	warnedSeed  = flag.Uint64("bulletin.seed", 1, "its seed")
)

// BenchmarkBulletin sends the longest bulletin to real processes just after every tenth is killed. It then kills the
// sender, and starts those again.
func BenchmarkBulletin(b *testing.B) {
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			b.Fatal(err)
		}
	}
	s, err := gen.Coast(gen.Options{Nodes: *warnedNodes, Weather: "calm", Load: 1, Seconds: 10, Seed: *warnedSeed})
	must(err)
	for b.Loop() {
		f, ctx := newFleet(s, Options{Progress: io.Discard, SettleTimeout: 2 * time.Minute}, nil), b.Context()
		end := sync.OnceValue(f.close)
		b.Cleanup(func() { end() })
		must(f.launch(ctx))
		office := f.members[0]
		sender := client.New(office.api, office.token)
		authority, seedOf := f.keys()
		permit := identity.IssuePermit(authority, identity.Name(office.name), identity.NewKeys(seedOf(office.node)).Public(), 1)
		_, err := f.settle(ctx)
		must(err, folder.AnnouncePermit(office.dir, permit), sender.Reload(ctx))

		var killed []*member
		for i := 9; i < len(f.members); i += 10 {
			killed = append(killed, f.members[i])
		}
		joined := []*member{office}
		for i := 0; i < len(joined); i++ {
			for _, edge := range f.edges[joined[i].node] {
				if m := f.byNode[edge.Friend]; !slices.Contains(killed, m) && !slices.Contains(joined, m) {
					joined = append(joined, m)
				}
			}
		}
		away := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return slices.Contains(joined, m) })
		b.ReportMetric(float64(len(joined)), "joined")
		for _, m := range killed {
			must(m.apply(scenario.Kill))
		}
		waits := awaitBulletin(b, joined, func() { _, err := sender.SendBulletin(ctx, make([]byte, 1000), client.BulletinOptions{}); must(err) })
		b.ReportMetric(waits[len(waits)/2], "p50-ms")
		b.ReportMetric(waits[len(waits)-1], "last-ms")
		must(office.apply(scenario.Kill))
		waits = awaitBulletin(b, away, func() {
			for _, m := range killed {
				must(m.apply(scenario.Start))
			}
		})
		b.ReportMetric(waits[len(waits)-1], "last-restarted-ms")
		must(end())
	}
}

// awaitBulletin returns the milliseconds from an act until each member's client had a bulletin, in order.
func awaitBulletin(b *testing.B, members []*member, act func()) []float64 {
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	waits, began := make([]float64, len(members)), time.Now()
	for i, m := range members {
		reader := client.New(m.api, m.token)
		readers.Go(func() {
			defer reader.Close()
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if page, _ := reader.Bulletins(ctx, "", time.Minute); len(page.Bulletins) == 1 {
					waits[i] = float64(time.Since(began).Milliseconds())
					return
				}
			}
			b.Errorf("%s has no bulletin", m.name)
		})
	}
	act()
	readers.Wait()
	slices.Sort(waits)
	return waits
}
