package field

import (
	"math"
	"time"
)

type lag int8

const lost lag = math.MinInt8

func (l lag) after(from, to Level) lag {
	sum := Level(l) + from - to
	if l == lost || from == None || to == None || sum <= Level(lost) || sum > math.MaxInt8 {
		return lost
	}
	return lag(sum)
}

func (t *Table) review(now time.Duration, r uint16, slot int) {
	c, behind, said := t.cellsOf(r)[slot], t.lagsOf(r)[slot], t.rows[r].said
	friend, heard := c.level(), said+Level(behind)
	counts := friend - max(0, matterSlack-t.ports[slot].drop)
	wait := shortly
	switch {
	case friend == None && (c&told == 0 || said == None || behind >= 0 || behind == lost):
		wait = 0
	case behind == lost || c&told == 0 || !t.audible(r, slot):
		if said == None && t.rows[r].best >= counts || said != None && said < t.rows[r].best && t.rows[r].best >= counts {
			wait = 0
		} else if said < counts {
			wait = eventually
		}
	case max(heard, said) < counts:
		return
	case heard > said && (!fallsWait || said <= friend+DeadBand/2):
		wait = 0
	}
	t.mark(r, slot, stale, now+wait)
}
