package witness

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A witness may be heard only after the log has gone on by the time of day: late in a boot, in a later one, or when it
// brings back the mail of a lost disk. It still knows how old the mail of the boot is that noted its clock.

const (
	kindRetiming = kindNote + 1 // the note's mark, how much older and younger, and perhaps the mark that it spares
	maxRetimings = 256
	retimingCost = 32 + maillog.RecordOverhead
)

// Retimings are those that have been replayed or written. The caller must not keep or change them.
func (c *Clocks) Retimings() []maillog.Retiming { return c.retimings }

// replayRetiming keeps the latest for each boot, since a lost one may turn up after it was made again.
func (c *Clocks) replayRetiming(record maillog.Record) {
	in := wire.NewReader(record.Data[1:])
	r := maillog.Retiming{At: record.Mark, Of: mark.Read(in, mark.Mark{}), By: wire.Millis(in)}
	if r.By -= wire.Millis(in); in.Len() > 0 {
		r.Spares = mark.Read(in, mark.Mark{})
	}
	switch i := c.retimingOf(r.Of); {
	case in.Err() != nil:
	case i < 0:
		c.retimings = append(c.retimings, r)
	case c.retimings[i].At.Less(r.At):
		c.retimings[i] = r
	}
	c.log.SetRetimings(c.retimings)
}

func (c *Clocks) retimingOf(note mark.Mark) int {
	return slices.IndexFunc(c.retimings, func(r maillog.Retiming) bool { return r.Of.Boot == note.Boot })
}

// Retime writes and returns what friends that are newly heard show of the earlier boots.
func (c *Clocks) Retime(now time.Duration) []maillog.Retiming {
	had, heard := len(c.retimings), uint64(0)
	for _, r := range c.log.Readings() {
		heard += uint64(r.Life)
	}
	if heard == c.heard {
		return nil
	}
	for i, n := range slices.Backward(c.notes) {
		by := c.mistimed(now, n)
		if by.Abs() <= slack || c.compared(n, c.notes[i+1:], by) || len(c.retimings) >= maxRetimings {
			continue
		}
		if !c.log.Room(maillog.Small, 0) {
			return c.retimings[had:]
		}
		data := wire.AppendMillis(wire.AppendMillis(n.mark.Append([]byte{kindRetiming}, mark.Mark{}), by), -by)
		if spares := c.correctedAcross(n); spares != (mark.Mark{}) {
			data = spares.Append(data, mark.Mark{})
		}
		c.replayRetiming(c.log.AppendLazily(now, data))
	}
	c.heard = heard
	return c.retimings[had:]
}

// correctedAcross returns the latest earlier note that was retimed after a note's boot had ended. Its witness has timed the same outage.
func (c *Clocks) correctedAcross(n *note) (latest mark.Mark) {
	for _, r := range c.retimings {
		if latest.Less(r.Of) && r.Of.Less(n.mark) && n.mark.Less(r.At) && r.At.Boot != n.mark.Boot {
			latest = r.Of
		}
	}
	return latest
}

// mistimed is how much older a note is than the log takes it to be, if every friend that has stayed on disagrees.
// One that has slept counts too little, so it can take away only what the time of day has added.
func (c *Clocks) mistimed(now time.Duration, n *note) time.Duration {
	counts, own := c.countsSince(now, n), c.ownCount(now, n)
	switch {
	case len(counts) == 0:
	case own < counts[0].least:
		return counts[0].least - own
	case own > counts[len(counts)-1].most+slack:
		return max(counts[len(counts)-1].least-own, -c.log.Guessed(n.mark)-n.skew)
	}
	return 0
}

// compared reports whether a witness has had its say on a note. It has if the log had that when it took a later one from the same friend.
// Once that friend is gone, another may still add time, which even one that has slept has surely counted.
func (c *Clocks) compared(n *note, later []*note, by time.Duration) bool {
	shared := func(a reading) bool {
		return slices.ContainsFunc(n.readings, func(b reading) bool { return a.life == b.life }) &&
			(by < 0 || slices.ContainsFunc(c.log.Readings(), func(b maillog.Reading) bool { return a.life == b.Life }))
	}
	return c.log.Fresh(n.mark) || c.retimingOf(n.mark) >= 0 ||
		slices.ContainsFunc(later, func(o *note) bool {
			return o.mark.Term >= c.log.KeptIn(n.mark) && slices.ContainsFunc(o.readings, shared)
		})
}

// ownCount is the age that the log gives to a letter which is as old as a note.
func (c *Clocks) ownCount(now time.Duration, n *note) time.Duration {
	return c.log.Clock(now) - n.at + n.skew + c.log.Retimed(n.mark, maillog.Home{})
}
