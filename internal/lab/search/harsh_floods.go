package search

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/guests"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
)

// Each of these drowns the clinic itself.
var harshPlots = []floodPlot{
	{"guests", (*flood).shelterGuests}, {"guests", (*flood).shelterGuests}, {"guests", (*flood).shelterGuests}, {"guests", (*flood).shelterGuests},
	{"friends in turn", (*flood).drownBetweenTurns}, {"one friend stays", (*flood).drownAllButOneFriend},
	{"another date", (*flood).drownOnAnotherDate}, {"another date", (*flood).drownOnAnotherDate},
	{"a disk that fills", (*flood).fillSmallDisk}, {"a stale friend and a small disk", (*flood).fetchOntoSmallDisk},
	{"forgotten outcomes", (*flood).forgetOutcomes},
}

// drownBetweenTurns has one friend be off for a while before the flood, so that its copies are old. Either the others are
// off after the flood, or that one stays so. They may then change places once more.
func (f *flood) drownBetweenTurns() {
	f.at += 20 * time.Second
	f.back = f.at + f.Duration(100*ms, 40*time.Second)
	f.lose(f.clinic, f.at, f.back)
	stale, left, whole := draw.OneOf(f.dice, f.edges[f.clinic]...), draw.OneOf(f.dice, 0, f.Within(f.at/2)), f.back+30*time.Second+f.Within(f.length)
	if f.Chance(0.3) {
		f.restart(stale.Friend, left, whole)
		return
	}
	f.restart(stale.Friend, left, f.at+f.Duration(ms, f.back-f.at))
	for _, e := range f.edges[f.clinic] {
		if e != stale {
			f.restart(e.Friend, f.at+ms, whole)
		}
	}
	if f.Chance(0.3) {
		f.restart(stale.Friend, whole-f.Duration(ms, 10*time.Second), whole+f.Duration(time.Second, time.Minute))
	}
}

// drownAllButOneFriend leaves mail waiting for a node behind the friend that stays on, which may have only a note of it.
func (f *flood) drownAllButOneFriend() {
	f.at += 20 * time.Second
	f.back = f.at + f.Duration(100*ms, 40*time.Second)
	f.lose(f.clinic, f.at, f.back)
	stays := draw.OneOf(f.dice, f.edges[f.clinic]...)
	for _, e := range f.edges[f.clinic] {
		if e != stays {
			f.restart(e.Friend, f.at+ms, f.back+time.Minute+f.Within(f.length))
		}
	}
	quicken(f.Scenario)
	f.leaveMailFor(f.addNode("behind", stays), f.soonHalfOpen())
}

// addNode gives each of those friends of the clinic a link to a new node.
func (f *flood) addNode(name string, friends ...scenario.Edge) (node int) {
	node, f.Nodes = len(f.Nodes), append(f.Nodes, scenario.Node{Name: name})
	for _, e := range friends {
		l := f.Links[e.Link]
		l.A, l.B = node, e.Friend
		f.Links = append(f.Links, l)
	}
	f.planner = newPlanner(f.dice, f.Scenario)
	return node
}

// shelterGuests has people come and go at the clinic, while its friends take turns.
func (f *flood) shelterGuests() {
	f.drownBetweenTurns()
	writer := f.addNode("writer", f.edges[f.clinic]...) // so it reaches the clinic whichever friend is on
	quicken(f.Scenario)                                 // the judge of other mail's delays does not know of their load
	f.shelter = &guests.Cast{Shelter: f.clinic, Writer: writer, Flood: f.at}
}

// keepWriterApart leaves no row from the guests' writer to their shelter. The checker could not tell what it waits behind.
func (t *Trial) keepWriterApart() {
	for i := range t.Traffic {
		if r, c := &t.Traffic[i], t.Shelter; r.From == c.Writer && r.To == c.Shelter {
			r.To = r.From
		}
	}
}

func (f *flood) drownOnAnotherDate() {
	draw.OneOf(f.dice, f.drownBesideOneFriend, f.drownBesideOneFriend, f.drownBetweenTurns)()
	f.changeDate()
}

// shrinkDisk gives the clinic a disk of that many MiB, and quick links to fill it by.
func (f *flood) shrinkDisk(mib int64) {
	n := &f.Nodes[f.clinic]
	n.DiskBytes, n.DiskSize, n.CopyBytes, n.ReserveBytes = mib<<20, mib<<20, 1<<20, smallReserve
	for i := range f.Traffic {
		f.Traffic[i].Bytes = min(f.Traffic[i].Bytes, 1500)
	}
	quicken(f.Scenario)
}

const photoBytes = 60_000

func (f *flood) writePhotos(from, count int, at, span time.Duration) {
	f.write(scenario.Row{From: from, To: f.clinic}, count, at, span, func() int { return photoBytes })
}

// otherThan picks a node that is not the clinic, and if it can one that is neither of those.
func (f *flood) otherThan(these ...int) int {
	others := slices.DeleteFunc(f.Perm(len(f.Nodes)), func(v int) bool { return v == f.clinic })
	return others[max(0, slices.IndexFunc(others, func(v int) bool { return !slices.Contains(these, v) }))]
}

// fillSmallDisk leaves a third of the disk unread at the flood, and offers the half-open clinic more than the rest holds.
// Its reader keeps up with that.
func (f *flood) fillSmallDisk() {
	f.drownBesideOneFriend()
	f.shrinkDisk(8)
	dark := f.Faults[len(f.Faults)-1].Target
	old := f.otherThan(dark)
	f.writePhotos(old, f.Count(35, 50), 0, f.at/2)
	f.add(0, scenario.Neglect, f.clinic, plain)
	f.add(f.back, scenario.Attend, f.clinic, plain)
	fresh := f.otherThan(dark, old)
	f.Traffic = slices.DeleteFunc(f.Traffic, func(r scenario.Row) bool { return r.From == fresh && r.At < f.back })
	f.writePhotos(fresh, f.Count(90, 140), f.back+15*time.Second, 40*time.Second)
}

// fetchOntoSmallDisk has a friend come back with copies from before a trim, to a clinic that is sending and whose unread mail
// takes over a quarter of its disk.
func (f *flood) fetchOntoSmallDisk() {
	f.at += time.Minute
	f.back = f.at + f.Duration(100*ms, 10*time.Second)
	f.lose(f.clinic, f.at, f.back)
	f.shrinkDisk(12)
	stale, returns := draw.OneOf(f.dice, f.edges[f.clinic]...).Friend, f.back+f.Duration(15*time.Second, time.Minute)
	writer := f.otherThan(stale)
	f.writePhotos(writer, f.Count(20, 40), 0, f.at/4)
	f.restart(stale, f.at/16, returns)
	f.add(f.at/2, scenario.Neglect, f.clinic, plain)
	f.writePhotos(writer, f.Count(55, 75), f.at/2, f.at/4)
	f.add(f.back, scenario.Attend, f.clinic, plain)
	f.write(scenario.Row{From: f.clinic, To: f.otherThan(stale, writer)}, 300, returns, 6*time.Second, f.tiny)
}

// A node remembers the fewest outcomes if its disk says that it has this size.
const forgetfulDisk = 640_000

// forgetOutcomes has a sender with a small disk write more than it remembers, and then repeat its first keys to the half-open
// clinic. Or the clinic itself writes that much while it is half open.
func (f *flood) forgetOutcomes() {
	const remembered = 1000
	f.drownBesideOneFriend()
	quicken(f.Scenario)
	dark := f.Faults[len(f.Faults)-1].Target
	sender, from := f.otherThan(dark), time.Second
	if f.Chance(0.3) {
		sender, from = f.clinic, f.back+15*time.Second
	}
	f.Nodes[sender].DiskSize = forgetfulDisk
	for i, r := range f.Traffic {
		if r.From == sender && r.At < f.at {
			f.Traffic[i].RepeatAfter = min(f.whileHalfOpen()-r.At, mail.KeyLife/2)
		}
	}
	f.write(scenario.Row{From: sender, To: f.otherThan(dark, sender)}, remembered+f.Count(50, 200), from, 15*time.Second, f.tiny)
}
