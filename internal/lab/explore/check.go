package explore

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"time"
)

// A System is a [Space] of any kind of state.
type System interface {
	Exhaust(bits int) (states int64, broken string)
	Shortest(limit int) (states int, broken string, trace []Step)
	Wander(walks int) (broken string, trace []Step)
}

// A Run is a system, and how its check should end.
type Run struct {
	Name     string
	Size     string // printed after the result
	System   System
	Restored System // if the system is without a rule: the same with that rule
	Fails    bool   // a counterexample is expected
	Breaks   string // of this promise, unless it is ""
	Walks    int    // if not 0, so many random runs stand in for the search
}

// Options say which runs to check, and how hard.
type Options struct {
	Match   *regexp.Regexp // of the runs' names
	Bits    int            // an exhaustive search has room for 2^Bits states, at 8 bytes each
	Limit   int            // the most states to search for a shortest counterexample
	Walks   int            // if not 0, so many random runs, in place of the number that a run names
	Restore bool           // put the rule back in the runs that are without one, to show that it alone was the cause
}

// Check prints the result of each run. It returns how many it checked, and how many did not end as they should.
func Check(w io.Writer, runs []Run, o Options) (checked, surprises int) {
	for _, r := range runs {
		if !o.Match.MatchString(r.Name) {
			continue
		}
		if o.Restore && r.Restored != nil {
			r.Name, r.System, r.Fails = strings.Replace(r.Name, "without/", "with/", 1), r.Restored, false
		}
		began := time.Now()
		result, trace, expected := r.check(o)
		if checked++; !expected {
			surprises++
			result = "SURPRISE: " + result
		}
		fmt.Fprintln(w, strings.TrimSpace(fmt.Sprintf("%-36s %s, %.0f s   %s", r.Name, result, time.Since(began).Seconds(), r.Size)))
		for _, step := range trace {
			fmt.Fprintln(w, "   ", step)
		}
	}
	return checked, surprises
}

func (r *Run) check(o Options) (result string, trace []Step, expected bool) {
	if r.Walks > 0 {
		walks := cmp.Or(o.Walks, r.Walks)
		broken, trace := r.System.Wander(walks)
		return fmt.Sprintf("%s in %d random runs", cmp.Or(broken, "holds"), walks), trace, r.expects(broken)
	}
	found := "no counterexample"
	if !r.Fails {
		states, broken := r.System.Exhaust(o.Bits)
		debug.FreeOSMemory()
		switch broken {
		case "":
			return fmt.Sprintf("holds in all %d states", states), nil, true
		case TableFull:
			return broken, nil, false
		}
		found = broken
	}
	states, broken, trace := r.System.Shortest(o.Limit)
	return fmt.Sprintf("%s (%d states)", cmp.Or(broken, found), states), trace, r.Fails && r.expects(broken)
}

func (r *Run) expects(broken string) bool {
	if !r.Fails || broken == "" {
		return !r.Fails && broken == ""
	}
	return r.Breaks == "" || r.Breaks == broken
}

func (s Step) String() string {
	if s.N >= 0 && !strings.Contains(s.Text, "%d") {
		s.Text += " %d"
	}
	return strings.TrimSpace(s.Who + " " + strings.Replace(s.Text, "%d", strconv.Itoa(s.N), 1))
}
