package daemon

import (
	"fmt"
	"net/http"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/health"
	"harborline.example/voltmesh/internal/node"
)

var _ node.HealthTeller = host{}

// HealthAsked answers in an event of its own, since the warnings need the node. That passes on only a few questions at a time.
func (h host) HealthAsked() {
	go func() {
		status, err := h.d.Status()
		if err != nil {
			return
		}
		report := health.Report{Version: status.Version, Uptime: status.Uptime}
		for _, w := range status.Warnings() {
			report.Warnings = append(report.Warnings, w.Code)
		}
		h.d.event(func(now time.Duration) { h.d.core.TellHealth(now, report) })
	}()
}

// The methods below are the part of [api.Backend] for sweeps.

func (d *daemon) BeginSweep(names []identity.Name, most time.Duration) (p health.Progress, err error) {
	const nameCost = 400 // bytes, with its report and its part of an answer
	if fit := memoryForMail(memoryLimit()) / nameCost; int64(len(names)) > fit {
		text := fmt.Sprintf("the node's memory holds a sweep of %d names at most: divide the list, or give the node more", fit)
		return p, &client.Error{StatusCode: http.StatusRequestEntityTooLarge, Code: "too_large", Message: text}
	}
	err = d.read(func(now time.Duration) error {
		err := d.node.Health().Begin(now, now+most, names)
		p = d.node.Health().Progress(now, false)
		return err
	})
	return p, err
}

func (d *daemon) Sweep(withNodes bool) (p health.Progress, err error) {
	err = d.read(func(now time.Duration) error {
		p = d.node.Health().Progress(now, withNodes)
		return nil
	})
	return p, err
}
