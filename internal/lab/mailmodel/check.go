package mailmodel

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"runtime/debug"
	"strings"
	"time"
)

// Options say which runs to check, and how hard.
type Options struct {
	Match   *regexp.Regexp // of the runs' names
	Bits    int            // an exhaustive search has room for 2^Bits states, at 8 bytes each
	Limit   int            // the most states to search for a shortest counterexample
	Walks   int            // if not 0, so many random runs, in place of the number that a run names
	Restore bool           // put the rule back in the runs that are without one, to show that it alone was the cause
}

// Check prints the result of each run. It returns how many it checked, and how many did not end as they should.
func Check(w io.Writer, o Options) (checked, surprises int) {
	for _, r := range runs {
		if !o.Match.MatchString(r.name) {
			continue
		}
		if o.Restore && r.removed != 0 {
			r.name, r.removed, r.fails = strings.Replace(r.name, "without/", "with/", 1), 0, false
		}
		began := time.Now()
		result, trace, expected := r.check(o)
		checked++
		if !expected {
			surprises++
			result = "SURPRISE: " + result
		}
		fmt.Fprintf(w, "%-36s %s, %.0f s   S%v D%v disks %d messages %d\n",
			r.name, result, time.Since(began).Seconds(), r.ends[src], r.ends[dst], r.disks, r.messages)
		for _, line := range trace {
			fmt.Fprintln(w, "    "+line)
		}
	}
	return checked, surprises
}

func (r *run) check(o Options) (result string, trace []string, expected bool) {
	if r.walks > 0 {
		r.walks = cmp.Or(o.Walks, r.walks)
		wrong, trace := r.wander()
		return fmt.Sprintf("%s in %d random runs", cmp.Or(wrong, "holds"), r.walks), trace, (wrong != "") == r.fails
	}
	found := "no counterexample"
	if !r.fails {
		states, wrong := r.exhaust(o.Bits)
		debug.FreeOSMemory()
		switch wrong {
		case "":
			return fmt.Sprintf("holds in all %d states", states), nil, true
		case tableFull:
			return wrong, nil, false
		}
		found = wrong
	}
	states, wrong, trace := r.shortest(o.Limit)
	return fmt.Sprintf("%s (%d states)", cmp.Or(wrong, found), states), trace, r.fails && wrong != ""
}
