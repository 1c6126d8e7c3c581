package relay_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// expectSpareRadio runs for a span, in which neither direction may carry more than that share of its rate.
func (s *shore) expectSpareRadio(span time.Duration, most float64) {
	s.t.Helper()
	s.expectRadioShares(span, [2]float64{most, most})
}

// expectRadioShares takes the most from the hamlet, and to it.
func (s *shore) expectRadioShares(span time.Duration, most [2]float64) {
	s.t.Helper()
	before := s.Flows()[:2]
	s.Run(span)
	for i, f := range s.Flows()[:2] {
		share := float64(f.Control+f.Other-before[i].Control-before[i].Other) / (radioKbitPerS * 125 * span.Seconds())
		if s.t.Logf("direction %d: %.1f%%", i, 100*share); share > most[i] {
			s.t.Errorf("direction %d of the radio was %.0f%% busy: %+v, after %+v", i, 100*share, f.Kinds, before[i].Kinds)
		}
	}
}

func (s *shore) write(from, to identity.Name) {
	s.Send(from, mail.Offer{To: to, Body: []byte("are you safe?"), Deadline: time.Hour})
}

func TestMailForThousandsOfAbsentNamesTakesLittleOfAHamletsRadio(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		s.loseFibre()
		s.Kill("m111")
		s.Run(time.Minute)
		s.write("h9", "m111")
		for i := range 2400 {
			s.write(nameOf("h", 1+i%6), nameOf("nobody", i))
		}
		s.Run(5 * time.Second)
		expectLetter(t, s.Network, "h7", "m77", 10*time.Second)
		const list = 2400 * 3.0 / (radioKbitPerS * 125 * 60) // each name crosses once at first, or one that is on would wait for minutes
		s.expectRadioShares(time.Minute, [2]float64{0.06 + list, 0.12})
		expectLetter(t, s.Network, "h3", "m79", promised)
		s.expectSpareRadio(4*time.Minute, 0.08)
		expectLetter(t, s.Network, "h2", "m78", promised)
		s.exchange("h", "m", 20*time.Second)
		s.Start("m111")
		if !s.RunUntil(promised, func() bool { return len(s.Inbox("m111")) > 0 }) {
			t.Error("a neighbour's letter still waits for a name that is back")
		}
	})
}

// The senders know the homes, and so ask no landmark before their first tries.
func TestMailForDarkHomesTakesLittleOfTheirHamletsRadio(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		const senders = 30
		dark := []identity.Name{"h2", "h3", "h6", "h7", "h10", "h11", "h12", "h13", "h14"}
		s := newShore(t, options, nil)
		writeToAll := func() {
			for i := range senders * len(dark) {
				s.write(nameOf("m", 30+5*(i%senders)), dark[i/senders])
			}
		}
		writeToAll()
		s.Run(10 * time.Second)
		s.loseFibre()
		s.Run(20 * time.Second)
		for _, name := range dark {
			s.Kill(name)
		}
		s.Run(30 * time.Second)
		writeToAll()
		s.Run(5 * time.Second)
		expectLetter(t, s.Network, "m77", "h5", 15*time.Second)
		s.Run(time.Minute)
		s.expectSpareRadio(4*time.Minute, 0.08)
		s.Start("h2")
		if !s.RunUntil(promised, func() bool { return len(s.Inbox("h2")) > senders }) {
			t.Error("a home that is back has had no letter")
		}
	})
}

func TestMailFromAHamletForKnownNamesThatAreOffTakesLittleOfItsRadio(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		const off = 4 * mainlandSide
		s := newShore(t, options, nil)
		writeToAll := func() {
			for i := range 3 * off {
				s.write(nameOf("h", 1+i/off), nameOf("m", mainlandSide*mainlandSide-1-i%off))
			}
		}
		writeToAll()
		s.Run(10 * time.Second)
		s.loseFibre()
		for i := range off {
			s.Kill(nameOf("m", mainlandSide*mainlandSide-1-i))
		}
		s.Run(time.Minute)
		writeToAll()
		s.Run(time.Minute)
		s.expectSpareRadio(4*time.Minute, 0.08)
		expectLetter(t, s.Network, "h2", "m78", 6*time.Second)
	})
}

func (s *shore) alert(from identity.Name, names []identity.Name) {
	s.Do(from, func(n *node.Node, now time.Duration) {
		n.StartAlert(now, mail.Alert{ID: "flood", Key: "flood", Body: []byte("flood"), Deadline: time.Hour, Names: names}, func(_ mail.AlertState, err error) {
			if err != nil {
				s.t.Error(err)
			}
		})
	})
}

func TestAHamletsLongListReachesThoseWhoAreOnOrComeBack(t *testing.T) {
	t.Run("an alert", func(t *testing.T) {
		expectALongListToCross(t, func(s *shore, names []identity.Name) {
			s.alert("h5", names)
		})
	})
	t.Run("a neighbour's alert to the same absent names first", func(t *testing.T) {
		expectALongListToCross(t, func(s *shore, names []identity.Name) {
			s.alert("h9", slices.DeleteFunc(slices.Clone(names), func(name identity.Name) bool { return name[0] == 'm' }))
			s.Run(promised)
			s.alert("h5", names)
		})
	})
	t.Run("letters", func(t *testing.T) {
		expectALongListToCross(t, func(s *shore, names []identity.Name) {
			for _, name := range names {
				s.write("h5", name)
			}
		})
	})
}

func expectALongListToCross(t *testing.T, send func(*shore, []identity.Name)) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		on, off := []identity.Name{"m33", "m71", "m108", "m140"}, []identity.Name{"m55", "m93", "m111", "m162"}
		s := newShore(t, options, nil)
		s.loseFibre()
		for _, name := range off {
			s.Kill(name)
		}
		s.Run(time.Minute)
		var names []identity.Name
		for i := range 1500 {
			if names = append(names, nameOf("nobody", i)); i%400 == 250 {
				names = append(names, on[i/400], off[i/400])
			}
		}
		send(s, names)
		expectAll := func(names []identity.Name, what string) {
			began, lacks := s.Now(), func(name identity.Name) bool { return len(s.Inbox(name)) == 0 }
			if !s.RunUntil(promised, func() bool { return !slices.ContainsFunc(names, lacks) }) {
				t.Errorf("a name that %s still waits", what)
			}
			t.Logf("the last name that %s took %v", what, s.Now()-began)
		}
		expectAll(on, "is on")
		s.Run(3 * time.Minute)
		for _, name := range off {
			s.Start(name)
		}
		expectAll(off, "is back")
	})
}
