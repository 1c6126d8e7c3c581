package programs

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/mute"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/node"
)

var mutedNames = []string{"home-1", "ana@home-1", "home-2"}

func mutedFact(name string) string { return "muted " + name }

func (p *program) muteOrUnmute(n *node.Node, now time.Duration) {
	if name := draw.OneOf(p.dice, mutedNames...); p.dice.Chance(0.6) {
		mute.List{Node: n}.Add(now, name, p.change(mutedFact(name), there))
	} else {
		mute.List{Node: n}.Remove(now, name, p.change(mutedFact(name), absent))
	}
}

func (p *program) listMuted(n *node.Node, now time.Duration) {
	names, err := mute.List{Node: n}.Names(now)
	if err != nil {
		return
	}
	for _, name := range mutedNames {
		if slices.Contains(names, name) {
			p.see(mutedFact(name), there)
		} else {
			p.see(mutedFact(name), absent)
		}
	}
}
