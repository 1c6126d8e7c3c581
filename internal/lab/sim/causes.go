package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// causeStep is the span of time in each column of the table.
const causeStep = 10 * time.Second

// A cause is a reason for a packet, or for a wake-up that no packet brings.
type cause struct {
	name   string
	wakeUp bool
}

// A bill is what one cause has cost.
type bill struct {
	count, bytes int64
	steps        []int64 // the count in each causeStep
}

func (b *bill) add(step int, count, bytes int64) {
	b.steps = append(b.steps, make([]int64, max(0, step+1-len(b.steps)))...)
	b.steps[step] += count
	b.count, b.bytes = b.count+count, b.bytes+bytes
}

type bills map[cause]*bill

func (bs bills) of(c cause) *bill {
	if bs[c] == nil {
		bs[c] = &bill{}
	}
	return bs[c]
}

func (s *station) countsCauses() bool { return s.net.options.Causes && s.net.play != nil }

func (s *station) charge(c cause, bytes int) {
	if s.shard.bills == nil {
		s.shard.bills = bills{}
	}
	s.shard.bills.of(c).add(int(s.net.play.now(s)/causeStep), 1, int64(bytes))
}

// woken counts a wake-up.
func (s *station) woken(by eventKind) {
	switch s.work.wake(by); {
	case !s.countsCauses():
	case by == syncEnds:
		s.charge(cause{"sync", true}, 0)
	case by == alarmRings && s.node != nil:
		s.charge(cause{s.node.AlarmCause(s.clock()), true}, 0)
	}
}

// Causes is a table of the packets and the other wake-ups since Play, if Options.Causes is set.
func (n *Network) Causes(messages int) string {
	all := bills{}
	for _, shard := range n.shards {
		for c, b := range shard.bills {
			for _, sum := range []*bill{all.of(c), all.of(cause{"all", c.wakeUp})} {
				for step, count := range b.steps {
					sum.add(step, count, 0)
				}
				sum.bytes += b.bytes
			}
		}
	}
	order := slices.SortedFunc(maps.Keys(all), func(a, b cause) int {
		return cmp.Or(cmp.Compare(all[b].count, all[a].count), cmp.Compare(a.name, b.name))
	})
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for i, title := range []string{"Packets", "Other wake-ups"} {
		fmt.Fprintf(w, "%s\ta message\tbytes each\ta node and second, in steps of %s\n", title, causeStep)
		for _, c := range order {
			if b := all[c]; c.wakeUp == (i == 1) {
				fmt.Fprintf(w, "  %s\t%.1f\t%d\t", c.name, float64(b.count)/float64(max(1, messages)), b.bytes/b.count)
				for _, count := range b.steps {
					fmt.Fprintf(w, "%5.1f", float64(count)/float64(len(n.stations))/causeStep.Seconds())
				}
				fmt.Fprintln(w)
			}
		}
	}
	w.Flush()
	return text.String()
}
