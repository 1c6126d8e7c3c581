package hours

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// Play has whole nodes live through the outage in the simulator, once for each share. An hour takes that long there.
func (o *Outage) Play(hour time.Duration) (shares Shares, err error) {
	var errs [3]error
	shares.Plain, errs[0] = o.play(hour, mail.WithoutCouriers, false)
	shares.Friends, errs[1] = o.play(hour, mail.WithCouriers, false)
	shares.Named, errs[2] = o.play(hour, mail.WithCouriers, true)
	return shares, cmp.Or(errs[:]...)
}

func (o *Outage) name(node int) identity.Name { return identity.Name(o.s.Nodes[node].Name) }

func (o *Outage) play(hour time.Duration, wish mail.Wish, named bool) (share float64, err error) {
	net, err := sim.FromScenario(o.s, sim.Options{Seed: o.Seed})
	if err != nil {
		return 0, err
	}
	for v := 0; named && v < len(o.start); v++ {
		net.SetCouriers(o.name(v), o.settings(v))
	}
	net.ColdStart()
	for tick := range 2 * day {
		o.switchPower(net, tick)
		for i, l := range o.letters {
			if l.at == tick {
				net.Send(o.name(l.from), mail.Offer{To: o.name(l.to), Body: fmt.Appendf(nil, "%03d %0196d", tick, i), Deadline: 24 * hour, Couriers: wish})
			}
		}
		net.Run(24 * hour / day)
	}
	return o.arrived(net)
}

func (o *Outage) settings(node int) (settings mail.CourierSettings) {
	if o.start[node] < 0 {
		return mail.CourierSettings{CarryFor: mail.Everyone}
	}
	for _, courier := range o.named(node) {
		settings.Named = append(settings.Named, o.name(courier))
	}
	return settings
}

func (o *Outage) switchPower(net *sim.Network, tick int) {
	for v := range o.start {
		if on, was := o.on(v, tick), net.Running(o.name(v)); on && !was {
			net.Start(o.name(v))
		} else if was && !on {
			net.CutPower(o.name(v))
		}
	}
}

// arrived fails if a letter came twice or out of order. Bodies sort as they were sent.
func (o *Outage) arrived(net *sim.Network) (share float64, err error) {
	for _, name := range net.Names() {
		last := map[identity.Name][]byte{}
		for _, m := range net.Inbox(name) {
			if slices.Compare(last[m.From], m.Body) >= 0 {
				return 0, fmt.Errorf("%s got %s twice, or out of order", name, m.ID)
			}
			last[m.From], share = m.Body, share+1/float64(len(o.letters))
		}
	}
	return share, nil
}
