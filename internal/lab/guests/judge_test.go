package guests

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
)

// The first ana is there from 1 s to 20 s, and the second from 30 s on. Each is sent two letters, which are delivered.
func twoAnas() *judge {
	s := &Set{Scenario: &scenario.Scenario{}, Cast: &Cast{Writer: 1}, byID: map[string]*letter{}, clock: func() time.Duration { return time.Minute }}
	s.guests = []*guest{
		{Person: mail.Person{Name: "ana", Tray: 0x100}, added: time.Second, leaves: 20 * time.Second},
		{Person: mail.Person{Name: "ana", Tray: 0x101, Successor: true}, came: 30 * time.Second, added: 30 * time.Second, leaves: never},
	}
	for i := range 4 {
		g := s.guests[i/2]
		at := g.added + time.Duration(5+i)*time.Second
		l := &letter{index: i, guest: g, offered: at, accepted: at, told: at, outcome: mail.Outcome{State: mail.Delivered}}
		l.Person, l.Deadline = "ana", time.Hour
		s.letters, s.byID[fmt.Sprint(i)] = append(s.letters, l), l
	}
	return &judge{Set: s}
}

func TestPlantedFaultsAreFound(t *testing.T) {
	expire := func(j *judge) { j.letters[3].outcome = mail.Outcome{State: mail.Failed, Reason: mail.Expired} }
	step := func(j *judge, at time.Duration) {
		j.Scenario.Faults = []scenario.Fault{{At: at, Action: scenario.StepClock}}
	}
	for name, c := range map[string]struct {
		reads []int // by the second ana
		plant func(*judge)
		want  []string
	}{
		"none":                         {[]int{2, 3}, func(*judge) {}, nil},
		"the first one's letter":       {[]int{1, 2, 3}, func(*judge) {}, []string{"wrong_hands"}},
		"the first one's tray":         {[]int{2, 3}, func(j *judge) { j.guests[1].opened = map[mail.Tray]time.Duration{0x100: 0} }, []string{"wrong_hands"}},
		"a missing letter":             {[]int{3}, func(*judge) {}, []string{"guest_missed"}},
		"a double":                     {[]int{2, 3, 3}, func(*judge) {}, []string{"guest_order"}},
		"a wrong order":                {[]int{3, 2}, func(*judge) {}, []string{"guest_order"}},
		"a letter that waits for good": {[]int{2}, func(j *judge) { j.letters[3].outcome, j.letters[3].told = mail.Outcome{}, 0 }, []string{"guest_waits"}},
		"an early failure":             {[]int{2}, expire, []string{"guest_failed_early"}},
		"one after another date":       {[]int{2}, func(j *judge) { expire(j); step(j, 31*time.Second) }, nil},
		"one before another date":      {[]int{2}, func(j *judge) { expire(j); step(j, 50*time.Second) }, []string{"guest_failed_early"}},
		"a false failure":              {[]int{2, 3}, func(j *judge) { expire(j); step(j, 0) }, []string{"guest_got_expired"}},
	} {
		j := twoAnas()
		second := j.guests[1]
		for _, i := range c.reads {
			second.reads = append(second.reads, read{Message: mail.Message{ID: fmt.Sprint(i)}})
		}
		c.plant(j)
		j.checkLast(second, true)
		j.checkHands(second)
		j.checkFailure(j.letters[3])
		var got []string
		for _, f := range j.found {
			got = append(got, f.Kind)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with %s the judge finds %v", name, j.found)
		}
	}
}
