package sim

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

func mustRun(t *testing.T, s *scenario.Scenario, options Options) *history.History {
	t.Helper()
	h, err := Run(s, options)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestHistoryDependsOnTheSeedAndNotOnTheWorkers(t *testing.T) {
	long.Test(t)
	s, err := gen.Coast(gen.Options{Nodes: 80, Weather: "hurricane", Load: 3, Seconds: 40, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for i := 0; i < len(s.Links); i += 25 {
		s.Links[i].Delay, s.Links[i].KbitPerS = 0, 1_000_000
	}
	alone := mustRun(t, s, Options{Seed: 1, Workers: 1})
	if len(alone.Reads) < len(s.Traffic)/2 || len(alone.Measures.Stretch) == 0 {
		t.Fatalf("too little to compare: %d of %d rows arrived", len(alone.Reads), len(s.Traffic))
	}
	for _, workers := range []int{1, 2, 5} {
		if !reflect.DeepEqual(alone, mustRun(t, s, Options{Seed: 1, Workers: workers})) {
			t.Errorf("a second run, with %d workers, gave another history", workers)
		}
	}
	crowded := mustRun(t, s, Options{Seed: 1, Workers: 1, PerCore: 10})
	if reflect.DeepEqual(alone, crowded) || !reflect.DeepEqual(crowded, mustRun(t, s, Options{Seed: 1, Workers: 3, PerCore: 10})) {
		t.Error("shared processors changed nothing, or made the history depend on the workers")
	}
	if reflect.DeepEqual(alone, mustRun(t, s, Options{Seed: 2})) {
		t.Error("two seeds gave one history")
	}
}

func TestScenarioIsPlayedAndMeasured(t *testing.T) {
	row := func(at time.Duration) scenario.Row {
		return scenario.Row{At: at, From: 0, To: 2, Bytes: 300, Deadline: time.Hour}
	}
	s := &scenario.Scenario{
		Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Towns: []string{""},
		Links: []scenario.Link{{A: 0, B: 1, Delay: 7 * ms, KbitPerS: 1000}, {A: 2, B: 1, Delay: 11 * ms, KbitPerS: 1000}},
		Traffic: []scenario.Row{
			row(0), row(10*time.Second - ms), row(10 * time.Second),
		},
		Faults: []scenario.Fault{{At: 10 * time.Second, Action: scenario.Kill, Target: 0}},
	}
	h := mustRun(t, s, Options{Seed: 1})

	var answers []history.Answer
	for _, o := range h.Offers {
		answers = append(answers, o.Answer)
	}
	if want := []history.Answer{history.Accepted, history.NoAnswer, history.Skipped}; !reflect.DeepEqual(answers, want) {
		t.Fatalf("answers %v, want %v", answers, want)
	}
	first := h.Offers[0]
	if first.Answered < syncTime {
		t.Errorf("accepted after %v, which is less than a sync", first.Answered)
	}
	if len(h.Reads) != 1 || len(h.Outcomes) == 0 {
		t.Fatalf("reads %+v, outcomes %+v", h.Reads, h.Outcomes)
	}
	want := history.Read{Node: 2, At: h.Reads[0].At, Age: h.Reads[0].Age, ID: first.ID, Hops: 2, Bytes: 300, Digest: history.Digest(s.Body(0))}
	if h.Reads[0] != want {
		t.Errorf("read %+v, want %+v", h.Reads[0], want)
	}
	if short := want.At - want.Age; short < 0 || short > 50*ms { // no node knows a link's two halves exactly
		t.Errorf("its age is short by %s", short)
	}
	if last := h.Outcomes[len(h.Outcomes)-1]; last.ID != first.ID || last.State != history.Delivered {
		t.Errorf("the last outcome is %+v", last)
	}

	m := h.Measures
	if len(m.Stretch) == 0 || m.Stretch[0] != (history.Stretch{Path: 18 * ms, Least: 18 * ms}) {
		t.Errorf("stretch %+v, want 18 ms over 18 ms", m.Stretch)
	}
	if toward := m.Flows[3]; toward.Link != 1 || !toward.Back || toward.Other < 300 {
		t.Errorf("from b to c: %+v", toward)
	}
	var pieces uint64
	for _, n := range m.Nodes {
		pieces += n.Pieces
		if n.Final == (n.Node == 0) {
			t.Errorf("node %d: final is %v", n.Node, n.Final)
		}
	}
	if pieces != 1 {
		t.Errorf("the killed sender's count of pieces is %d, want 1", pieces)
	}
	if *m.Settle <= 0 || *m.Settle >= SettleLimit {
		t.Errorf("settled in %v", *m.Settle)
	}
}

func TestSettleSaysWhenItGivesUp(t *testing.T) {
	var last Progress
	n := mustNew(t, line(time.Second), Options{Progress: func(p Progress) { last = p }})
	if took, settled := n.Settle(ms); settled || took != ms || last.Phase != GaveUp {
		t.Errorf("settled %v after %v, with %+v", settled, took, last)
	}
}

func TestNodeWithNoUsableLinkDoesNotHoldUpSettling(t *testing.T) {
	links := line(ms, ms)
	links[1].Loss = 1
	if _, settled := mustNew(t, links, Options{}).Settle(SettleLimit); !settled {
		t.Error("not settled")
	}
}

func TestScriptedFaults(t *testing.T) {
	n := mustNew(t, line(5*ms, 5*ms), Options{Seed: 1})
	if _, settled := n.Settle(SettleLimit); !settled {
		t.Fatal("not settled")
	}
	send := func() *Answer {
		answer := n.Send("n0", mail.Offer{To: "n2", Body: []byte("hello"), Deadline: time.Hour})
		n.RunUntil(time.Minute, func() bool { return answer.Done })
		return answer
	}
	expect := func(step string, count int) {
		t.Helper()
		if n.Run(30 * time.Second); len(n.Inbox("n2")) != count {
			t.Fatalf("%s: %d messages were read, want %d", step, len(n.Inbox("n2")), count)
		}
	}

	n.Snapshot("n2")
	before := n.Disk("n2").Room().Used
	n.CutOneWay("n1", "n2")
	send()
	expect("cut", 0)
	n.Restore("n1", "n2")
	expect("restored", 1)

	n.Move("n1")
	send()
	expect("moved", 2)
	if got, want := n.Node("n0").Status().Friends[0].Address, n.station("n1").address; got != want {
		t.Errorf("n0 has n1 at %v, want %v", got, want)
	}

	n.IgnoreInbox("n2", true)
	send()
	expect("ignored", 2)
	n.IgnoreInbox("n2", false)
	expect("read again", 3)
	if unread := n.Node("n2").Status().Mail.Unread; unread != 0 {
		t.Errorf("%d messages were not acknowledged", unread)
	}

	n.SetDiskFull("n0", true)
	if answer := send(); !errors.Is(answer.Err, mail.ErrDiskFull) {
		t.Errorf("a full disk answered %+v", answer)
	}

	n.Kill("n2")
	if n.Rollback("n2"); n.Disk("n2").Room().Used != before {
		t.Errorf("rolled back to %d bytes, want %d", n.Disk("n2").Room().Used, before)
	}
	if n.Wipe("n2"); n.Disk("n2").Room().Used != 0 {
		t.Error("the wiped disk is not empty")
	}
}

// The offers of a to b are answered one by one long after the last row, and those letters never settle.
func TestPatienceStartsAgainThoughMoreMessagesOpenThanSettle(t *testing.T) {
	s := &scenario.Scenario{
		Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}, {Name: "keeper"}, {Name: "c"}, {Name: "d"}, {Name: "relay"}},
		Towns: []string{""},
		Links: []scenario.Link{
			{A: 0, B: 2, Delay: ms, KbitPerS: 64, UnknownRate: true}, {A: 1, B: 2, Delay: ms, KbitPerS: 1000},
			{A: 3, B: 5, Delay: ms, KbitPerS: 10_000}, {A: 4, B: 5, Delay: ms, KbitPerS: 32, UnknownRate: true},
		},
		Faults: []scenario.Fault{{Action: scenario.Kill, Target: 1}},
	}
	const settling = 12
	for i := range settling + 60 {
		row := scenario.Row{At: time.Second, From: 3, To: 4, Bytes: 8000, Deadline: time.Hour}
		if i >= settling {
			row.At, row.From, row.To = 2*time.Second, 0, 1
		}
		s.Traffic = append(s.Traffic, row)
	}
	if h := mustRun(t, s, Options{Seed: 1, Patience: 15 * time.Second}); len(h.Reads) != settling {
		t.Errorf("the run ended at %s, when %d of %d letters had arrived", h.End, len(h.Reads), settling)
	}
}
