package handover

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

type diary struct {
	atBoot  time.Duration
	boot    uint32
	records []maillog.Record
}

func (d *diary) Clock(now time.Duration) time.Duration { return d.atBoot + now }
func (*diary) Uptime(now time.Duration) time.Duration  { return now }
func (d *diary) Fresh(m mark.Mark) bool                { return m.Boot == d.boot }
func (*diary) Room(maillog.Need, int) bool             { return true }

func (d *diary) AppendLazily(_ time.Duration, data []byte) maillog.Record {
	d.records = append(d.records, maillog.Record{Mark: mark.Mark{Place: uint64(1 + len(d.records)), Boot: d.boot}, Data: data})
	return d.records[len(d.records)-1]
}

func TestRunsCountMostOfTheTimeOnAndNoneOfTheTimeOff(t *testing.T) {
	for seed := range uint64(50) {
		dice, d := rand.New(rand.NewPCG(seed, 1)), &diary{}
		ran, last := map[time.Duration]time.Duration{}, time.Duration(0) // since each handover
		for d.boot = 1; d.boot < 30; d.boot++ {
			r, length := &Runs{Log: d}, time.Duration(60+dice.IntN(20_000))*time.Second
			for _, i := range dice.Perm(len(d.records)) {
				r.Replay(d.records[i])
			}
			if d.atBoot += time.Duration(1+dice.IntN(100)) * time.Hour; dice.IntN(10) == 0 || last == 0 {
				last, ran[d.atBoot] = d.atBoot, 0
			}
			for now := time.Duration(0); now < length; {
				now = r.Advance(now, last)
			}
			for at := range ran {
				ran[at] += length
				if got := r.Since(length, at); got > ran[at] || at == r.Start(length) && got < ran[at]*2/3 {
					t.Fatalf("seed %d: it counts %s of %s", seed, got, ran[at])
				}
			}
			d.atBoot += length
		}
	}
}

func FuzzRuns(f *testing.F) {
	f.Add([]byte{1, 9, 5, 20})
	f.Fuzz(func(t *testing.T, data []byte) {
		runs := readRuns(data)
		for i, r := range runs {
			if i >= mostRuns || r.length < 0 || i > 0 && r.from < runs[i-1].end() {
				t.Fatal(runs)
			}
		}
	})
}
