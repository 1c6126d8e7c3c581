package thin

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

type simulated struct {
	*sim.Network
	log        *Log
	names      []identity.Name
	offers     []*offer // that are not accepted yet
	accepted   map[string]*Text
	read, told []int // how much of each node's inbox and outcomes the log has
}

type offer struct {
	*Text
	answer *sim.Answer
}

// Simulate starts a scenario's nodes in the simulator.
func Simulate(s *scenario.Scenario, options sim.Options, log *Log) (Network, error) {
	options.Workers = 1
	n, err := sim.FromScenario(s, options)
	if err != nil {
		return nil, err
	}
	nodes := len(s.Nodes)
	return &simulated{Network: n, log: log, names: n.Names(), accepted: map[string]*Text{}, read: make([]int, nodes), told: make([]int, nodes)}, nil
}

func (s *simulated) Offer(t *Text) { s.offers = append(s.offers, &offer{t, s.send(t)}) }

func (s *simulated) send(t *Text) *sim.Answer {
	return s.Send(s.names[t.From], mail.Offer{To: s.names[t.To], Body: t.Body, Deadline: scenario.MaxDeadline})
}

func (s *simulated) Pass(d time.Duration) error {
	s.Run(d)
	s.offers = slices.DeleteFunc(s.offers, func(o *offer) (accepted bool) {
		switch a := o.answer; {
		case a.Done && a.Err == nil:
			s.accepted[a.ID] = o.Text
			return true
		case a.Done && s.Now() >= a.At+RetryAfter:
			s.log.Refused()
			o.answer = s.send(o.Text)
		}
		return false
	})
	for node, name := range s.names {
		for _, m := range s.Inbox(name)[s.read[node]:] {
			s.read[node]++
			s.log.Read(m.At, node, m.Body)
		}
		for _, o := range s.Outcomes(name)[s.told[node]:] {
			if s.accepted[o.ID] == nil {
				break // its receipt came before its offer's answer
			}
			s.told[node]++
			s.log.Settled(o.At, s.accepted[o.ID], o.State == mail.Delivered)
		}
	}
	return nil
}

func (s *simulated) Close() error { return nil }
