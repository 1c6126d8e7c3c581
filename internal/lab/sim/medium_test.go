package sim

import (
	"cmp"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// threeOnAir is a row of three nodes on one medium. The first writes to the last every 10 s.
func threeOnAir(modem scenario.Modem) *scenario.Scenario {
	s := &scenario.Scenario{Towns: []string{""}, Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	s.Links = []scenario.Link{{A: 0, B: 1, Delay: time.Millisecond, KbitPerS: 40}, {A: 1, B: 2, Delay: time.Millisecond, KbitPerS: 40}}
	s.Share(scenario.NewMedium("air", modem, 40), []int{0, 1})
	for at := time.Duration(0); at < 100*time.Second; at += 10 * time.Second {
		s.Traffic = append(s.Traffic, scenario.Row{At: at, To: 2, Bytes: 100, Deadline: time.Hour})
	}
	return s
}

func TestANodeOnAMediumLearnsOnlyWhatItsModemTellsIt(t *testing.T) {
	for modem, told := range map[scenario.Modem]struct{ kbitPerS, bitPerS int }{scenario.KISS: {0, 40_000}, scenario.Bridge: {40, 0}, scenario.Router: {}} {
		s := threeOnAir(modem)
		for _, row := range s.Traffic { // an exchange takes turns, but two that begin at once contend
			row.From, row.To = row.To, row.From
			s.Traffic = append(s.Traffic, row)
		}
		slices.SortStableFunc(s.Traffic, func(a, b scenario.Row) int { return cmp.Compare(a.At, b.At) })
		n, err := FromScenario(s, Options{Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		friends, serial := n.Friends("b"), modem == scenario.KISS
		if f := friends[0]; f.KbitPerS != told.kbitPerS || f.Address.Transport().BitPerS != told.bitPerS || (f.Address == friends[1].Address) != serial {
			t.Errorf("%s: the friends are %+v", modem, friends)
		}
		r, err := check.Judge(s, n.RunScenario())
		if err != nil || !r.Passed() || r.Delivered != len(s.Traffic) {
			t.Fatal(modem, err, r.Verdict())
		}
		air := n.Air()
		var byCause report.Cost
		for _, c := range air.Causes {
			byCause.Frames, byCause.Bytes = byCause.Frames+c.Frames, byCause.Bytes+c.Bytes
		}
		if onAir := air.All().Frames - byCause.Frames; onAir < 0 || onAir > 3 || onAir == 0 && byCause != air.All() || (air.Collided > 0) != s.Media[0].HalfDuplex() {
			t.Errorf("%s: the medium carried %+v", modem, air)
		}
	}
}

func TestASerialRadioIsHeardByStrangersButNotOverACutLink(t *testing.T) {
	n, err := FromScenario(threeOnAir(scenario.KISS), Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	n.Cut("a", "b")
	n.Kill("c")
	n.Run(10 * time.Second)
	heard := func(node int) uint64 { return n.stations[node].work.wakeUps[packetArrives] }
	if heard(0)+heard(1) > 0 {
		t.Errorf("%d and %d frames crossed a cut", heard(0), heard(1))
	}
	n.Kill("b")
	n.Start("c")
	if n.Run(30 * time.Second); heard(2) == 0 {
		t.Error("c did not overhear a")
	}
}

func TestAMediumGivesTheSameHistoryOnAnyNumberOfThreads(t *testing.T) {
	for _, modem := range []scenario.Modem{scenario.KISS, scenario.Bridge, scenario.Router} {
		one, _ := Run(threeOnAir(modem), Options{Seed: 2, Workers: 1})
		if several, err := Run(threeOnAir(modem), Options{Seed: 2, Workers: 3}); err != nil || !reflect.DeepEqual(one, several) {
			t.Errorf("%s: the histories differ (%v)", modem, err)
		}
	}
}
