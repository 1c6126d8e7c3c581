package couriermodel

import (
	"fmt"
	"hash/maphash"
	"io"
	"regexp"
	"slices"
	"strings"
)

// Options say which runs to check.
type Options struct {
	Match   *regexp.Regexp // of the runs' names
	Restore bool           // put the rule back in the runs that are without one
}

// Check prints the result of each run. It returns how many it checked, and how many did not end as they should.
func Check(w io.Writer, o Options) (checked, surprises int) {
	for _, r := range runs {
		if !o.Match.MatchString(r.name) {
			continue
		}
		if o.Restore && r.without != 0 {
			r.name, r.without, r.breaks = strings.Replace(r.name, "without/", "with/", 1), 0, 0
		}
		states, broken, trace := r.search()
		result := fmt.Sprintf("%s (%d states)", broken, states)
		if checked++; broken != r.breaks {
			surprises++
			result = "SURPRISE: " + result
		}
		fmt.Fprintf(w, "%-36s %s\n", r.name, result)
		for _, t := range trace {
			fmt.Fprintln(w, "    "+strings.Replace(t.text, "%d", fmt.Sprint(t.n), 1))
		}
	}
	return checked, surprises
}

// search goes breadth first, so its trace is a shortest one. It knows a state again by a hash of 64 bits.
func (r *run) search() (states int, broken promise, trace []step) {
	type way struct {
		step
		before *way
	}
	type visit struct {
		state
		*way
	}
	seed := maphash.MakeSeed()
	seen := map[uint64]struct{}{maphash.Comparable(seed, state{}): {}}
	for queue := []visit{{}}; len(queue) > 0; queue = queue[1:] {
		v := &queue[0]
		if broken = v.broken; broken == 0 {
			if broken = r.judgeProgress(&v.state); broken != 0 {
				trace = []step{{text: "and all goes on with no fault"}}
			}
		}
		if broken != 0 {
			for w := v.way; w != nil; w = w.before {
				trace = append(trace, w.step)
			}
			slices.Reverse(trace)
			break
		}
		r.steps(&v.state, func(t step, next *state) {
			hash := maphash.Comparable(seed, *next)
			if _, old := seen[hash]; !old {
				seen[hash], queue = struct{}{}, append(queue, visit{*next, &way{t, v.way}})
			}
		})
	}
	return len(seen), broken, trace
}
