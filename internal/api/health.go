package api

import (
	"fmt"
	"net/http"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/health"
)

// UsualSweep is how long a sweep goes on for at most, unless it is told.
const UsualSweep = 2 * time.Minute

var errNoSweep = refusal(http.StatusNotFound, "no_such_id", "there is no such sweep: a later one has ended it, the node has restarted, or it has been over for 10 minutes")

// Sweeps are the part of a [Backend] that asks other nodes how they are.
type Sweeps interface {
	BeginSweep(names []identity.Name, most time.Duration) (health.Progress, error)
	// Sweep returns the latest, or the zero value.
	Sweep(withNodes bool) (health.Progress, error)
}

func (s *server) beginSweep(r *http.Request) (any, error) {
	most, err := durationParameter(r, "for", UsualSweep, time.Second, 24*time.Hour)
	if err != nil {
		return nil, err
	}
	list, err := readBody(r, lists.MaxListText, tooLarge(lists.MaxListText))
	if err != nil {
		return nil, err
	}
	names, err := lists.ParseList(string(list))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	p, err := s.backend.BeginSweep(names, most)
	return sweepJSON(p), err
}

func (s *server) sweep(r *http.Request) (any, error) {
	withNodes, err := boolParameter(r, "nodes")
	if err != nil {
		return nil, err
	}
	p, err := s.backend.Sweep(withNodes)
	sweep := sweepJSON(p)
	if err == nil && (p.Number == 0 || sweep.ID != r.PathValue("id")) {
		err = errNoSweep
	}
	return sweep, err
}

func sweepJSON(p health.Progress) client.Sweep {
	sweep := client.Sweep{
		ID: fmt.Sprintf("sweep-%08x", p.Number), Over: p.Over, TookS: seconds(p.Took),
		Answered: p.Counts[health.Answered] + p.Counts[health.Earlier], Waiting: p.Counts[health.Waiting], Silent: p.Counts[health.Silent],
	}
	for _, n := range p.Nodes {
		one := client.NodeHealth{Name: string(n.Name), Answered: n.State == health.Answered || n.State == health.Earlier, State: client.NodeState(n.State.String()), Warnings: []string{}}
		if r := n.Report; r != nil {
			one.Version, one.Warnings, one.UptimeS = r.Version, append(one.Warnings, r.Warnings...), seconds(r.Uptime)
			one.Friends, one.FriendsUp, one.FullLinks = r.Friends, r.FriendsUp, r.FullLinks
		}
		sweep.Nodes = append(sweep.Nodes, one)
	}
	return sweep
}
