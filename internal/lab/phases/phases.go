// Package phases says where the time of a run on real machines went: how long its letters and its recoveries took, when half,
// nine tenths and all of the machines had finished, what the machines did meanwhile, and what marks the last ones.
package phases

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	// A recovery is a step of the clock in which at least this share of all waiting pairs was joined again.
	leastShare = 0.05
	// A machine is sound if its commits took no longer than this on average, and its host took no more than this share of its cores.
	soundCommit = 20 * time.Millisecond
	soundStolen = 0.25

	window = 10 * time.Second
)

type run struct {
	s         *scenario.Scenario
	h         *history.History
	machineOf map[int]int
	commit    map[int]time.Duration // each machine's mean
	sound     map[int]bool
	accepting map[int]time.Duration // by row, from its time until its 202
}

// Tables are in Markdown. Waits are of messages that arrived.
func Tables(s *scenario.Scenario, h *history.History, r *report.Report) string {
	if len(h.Measures.Machines) == 0 {
		return "Only a run on real processes records its machines' time.\n\n"
	}
	x := newRun(s, h)
	var b strings.Builder
	b.WriteString("| Letters, ms | Count | p50 | p90 | p99 | Until the 202: near p50; in the slowest 1% |\n|---|---|---|---|---|---|\n")
	x.letters(&b, "No thin link, both ends on sound machines", r.Waits, func(w report.Wait) bool { return !w.Thin && x.endsAreSound(w) })
	x.letters(&b, "No thin link, an end on another", r.Waits, func(w report.Wait) bool { return !w.Thin && !x.endsAreSound(w) })
	x.letters(&b, "Across a thin link", r.Waits, func(w report.Wait) bool { return w.Thin })

	x.timeline(&b, r.Waits)

	b.WriteString("\n| Phase, s | Pairs: count; p50, p90, p99 | Machines: half, 90%, last | Cores until the 90% | The last machine |\n|---|---|---|---|---|\n")
	settles := map[int]time.Duration{}
	for _, m := range h.Measures.Machines {
		settles[m.Index] = m.Settle
	}
	x.phase(&b, "Cold start", "", -h.End, settles)
	x.recoveries(&b, r.Resumed)
	unsound := slices.DeleteFunc(slices.Collect(maps.Values(x.sound)), func(sound bool) bool { return sound })
	fmt.Fprintf(&b, "\nIn the whole run: %s. %d of %d machines had commits of over %v, or lost over %.0f%% of their cores to their host.\n\n",
		describe(x.cores(0, h.End, everyMachine)), len(unsound), len(x.sound), soundCommit, 100*soundStolen)
	return b.String()
}

func newRun(s *scenario.Scenario, h *history.History) *run {
	x := &run{s, h, map[int]int{}, map[int]time.Duration{}, map[int]bool{}, map[int]time.Duration{}}
	commits := map[int]uint64{}
	for _, p := range h.Measures.Processes {
		x.machineOf[p.Node] = p.Machine
		x.commit[p.Machine] += p.Committing
		commits[p.Machine] += p.Commits
	}
	for m, count := range commits {
		x.commit[m] /= time.Duration(max(1, count))
		t := x.cores(0, h.End, m)
		x.sound[m] = x.commit[m] <= soundCommit && share(t.Stolen, t) <= soundStolen
	}
	for _, o := range h.Offers {
		x.accepting[o.Row] = o.Answered - s.Traffic[o.Row].At
	}
	return x
}

func (x *run) endsAreSound(w report.Wait) bool {
	row := x.s.Traffic[w.Row]
	return x.sound[x.machineOf[row.From]] && x.sound[x.machineOf[row.To]]
}

// letters takes waits in rising order.
func (x *run) letters(b *strings.Builder, name string, waits []report.Wait, wanted func(report.Wait) bool) {
	waits = slices.DeleteFunc(slices.Clone(waits), func(w report.Wait) bool { return !wanted(w) })
	if len(waits) == 0 {
		return
	}
	accepting := func(from, to int) int64 {
		var sum time.Duration
		band := waits[place(len(waits), from) : place(len(waits), to)+1]
		for _, w := range band {
			sum += min(x.accepting[w.Row], w.Took)
		}
		return sum.Milliseconds() / int64(len(band))
	}
	took := func(hundredths int) int64 { return waits[place(len(waits), hundredths)].Took.Milliseconds() }
	fmt.Fprintf(b, "| %s | %d | %d | %d | %d | %d; %d |\n", name, len(waits), took(50), took(90), took(99), accepting(49, 51), accepting(99, 100))
}

// timeline follows the letters between sound machines, by the time of their offers.
func (x *run) timeline(b *strings.Builder, waits []report.Wait) {
	windows := map[time.Duration][]time.Duration{}
	for _, w := range waits {
		if from := x.s.Traffic[w.Row].At.Truncate(window); !w.Thin && x.endsAreSound(w) {
			windows[from] = append(windows[from], w.Took)
		}
	}
	b.WriteString("\n| From, s | Between sound machines: p50 and p99, ms | Cores |\n|---|---|---|\n")
	for _, from := range slices.Sorted(maps.Keys(windows)) {
		took := windows[from]
		fmt.Fprintf(b, "| %.0f | %d, %d | %s |\n", from.Seconds(), took[place(len(took), 50)].Milliseconds(), took[place(len(took), 99)].Milliseconds(),
			describe(x.cores(from, from+window-history.LoadStep, everyMachine)))
	}
}

// place is that of the least of so many sorted values which at least that share of them do not exceed.
func place(count, hundredths int) int { return (count*hundredths+99)/100 - 1 }

// recoveries leave out pairs that need a thin link. A machine has finished when mail has moved for all of its senders.
func (x *run) recoveries(b *strings.Builder, resumed []report.Wait) {
	steps := map[time.Duration][]report.Wait{}
	for _, w := range resumed {
		if at := (x.s.Traffic[w.Row].At + w.Parted + history.LoadStep/10).Truncate(history.LoadStep); !w.Thin {
			steps[at] = append(steps[at], w)
		}
	}
	for _, at := range slices.Sorted(maps.Keys(steps)) {
		waits := steps[at]
		if float64(len(waits)) < leastShare*float64(len(resumed)) {
			continue
		}
		name := fmt.Sprintf("Recovery at %.0f s", at.Seconds())
		x.recovery(b, name, at, waits)
		if sound := slices.DeleteFunc(waits, func(w report.Wait) bool { return !x.endsAreSound(w) }); len(sound) > 0 {
			x.recovery(b, name+", between sound machines", at, sound)
		}
	}
}

func (x *run) recovery(b *strings.Builder, name string, at time.Duration, waits []report.Wait) {
	finished := map[int]time.Duration{}
	for _, w := range waits {
		m := x.machineOf[x.s.Traffic[w.Row].From]
		finished[m] = max(finished[m], w.Took-w.Parted)
	}
	took := func(hundredths int) string {
		w := waits[place(len(waits), hundredths)]
		return seconds(w.Took - w.Parted)
	}
	x.phase(b, name, fmt.Sprintf("%d; %s, %s, %s", len(waits), took(50), took(90), took(99)), at, finished)
}

func (x *run) phase(b *strings.Builder, name, pairs string, from time.Duration, finished map[int]time.Duration) {
	order := slices.SortedFunc(maps.Keys(finished), func(a, b int) int { return cmp.Or(cmp.Compare(finished[a], finished[b]), a-b) })
	took := func(hundredths int) time.Duration { return finished[order[place(len(order), hundredths)]] }
	cores, last := "", order[len(order)-1]
	if from >= 0 { // nothing is recorded before time 0
		cores = describe(x.cores(from, from+took(90), everyMachine))
	}
	own := x.cores(0, x.h.End, last)
	fmt.Fprintf(b, "| %s | %s | %s, %s, %s | %s | %d: %.0f%% busy, %.0f%% stolen, %v a commit |\n", name, pairs, seconds(took(50)), seconds(took(90)),
		seconds(took(100)), cores, last, 100*share(own.Busy, own), 100*share(own.Stolen, own), x.commit[last].Round(100*time.Microsecond))
}

func seconds(d time.Duration) string {
	if d >= report.Never*time.Second {
		return "never"
	}
	return fmt.Sprintf("%.1f", d.Seconds())
}
