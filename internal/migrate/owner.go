package migrate

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/wire"
)

const foreign = "data/store-1.db has nothing in common with this node's other mail, and may be another node's. Move data/ away, or only that file " +
	"if it came alone. If it is this node's after all, make an empty file data-is-mine beside data/. Then restart the node"

const unproven = "data/store-1.db may be another node's, since %s. The node waits until a friend with a copy of its mail is upgraded and connected. " +
	"If it is this node's and you cannot wait, make an empty file data-is-mine beside data/, and restart the node"

// A stranger is a store that has yet to be converted, and that nothing at hand has shown to be this node's.
type stranger struct {
	boots  []format1.Position
	traces format1.Traces
	// contradicted says that this node has had another history. A friend may still show that it has had both.
	contradicted bool
	// doubt says why the store is not converted before a friend has shown that, or is empty.
	doubt string
}

// doubt is empty only for a store with this node's notes to itself. Where and when its file was written proves nothing.
func (c *Converter) doubt(old *format1.Store) string {
	self := c.Self.Certificate.Name
	owner, corresponded := old.Names(self)
	i := slices.IndexFunc(old.Holds, func(name identity.Name) bool { return !slices.Contains(c.Log.Friends.Names(), name) })
	switch {
	case owner != "" && owner != self:
		return "it has notes of " + string(owner) + " to itself"
	case corresponded:
		return "it has mail to or from " + string(self)
	case owner == self:
		return ""
	case i >= 0: // format 1 dropped a copy as soon as it ran without that friend
		return "it holds a copy for " + string(old.Holds[i]) + ", which is no friend of this node"
	}
	return "nothing in it says whose it is"
}

// newStranger returns nil if the log or a fetched copy knows the store, or if none could.
func (c *Converter) newStranger(old *format1.Store, s *survey, copies []maillog.Copy) *stranger {
	converted := slices.ContainsFunc(s.conversions, func(k conversion) bool { return k.store == old.Sum })
	if c.Old == nil || c.Old.Own || !old.Used() || converted || s.round > s.latest.round { // that one was cut short
		return nil
	}
	g := &stranger{boots: old.Boots, traces: old.Traces(), contradicted: s.used, doubt: c.doubt(old)}
	if !old.Shared() && g.doubt == "" {
		return nil
	}
	knows := func(parcels mark.Run) bool { return c.byAnyFriend(g.left, parcels) }
	for _, k := range s.conversions {
		if slices.ContainsFunc(k.fetched, knows) || slices.ContainsFunc(k.reached, g.ran) {
			return nil
		}
	}
	for _, copy := range copies {
		if slices.ContainsFunc(copy.Marks, knows) || g.weigh(c.sample(copy).Traces()) {
			return nil
		}
	}
	if g.weigh(s.traces()) {
		return nil
	}
	return g
}

// ran reports whether the store has had that boot.
func (g *stranger) ran(at format1.Position) bool {
	return slices.ContainsFunc(g.boots, func(own format1.Position) bool { return own.Boot == at.Boot && at.Boot != 0 })
}

// left reports whether one of the store's boots left those parcels.
func (g *stranger) left(holder identity.Name, parcels mark.Run) bool {
	return slices.ContainsFunc(g.boots, func(at format1.Position) bool { return at.Boot != 0 && parcelMark(holder, at, 0).Boot == parcels.Boot })
}

// weigh takes traces of this node's own, and reports whether the store shares one.
func (g *stranger) weigh(own format1.Traces) (known bool) {
	g.contradicted = g.contradicted || len(own) > 0
	return g.traces.Meet(own)
}

// admits reports whether the stranger may be converted, going by the friends that have answered. It holds the log if not.
func (c *Converter) admits(now time.Duration) bool {
	g, busy := c.stranger, false
	// A catch-up has asked every friend for its copy, and a refill shows that the node has served without this store.
	g.contradicted = g.contradicted || c.Log.Import.CaughtUp() || c.Log.Friends.Refilled()
	for holder, parcels := range c.Log.Friends.Offered() {
		if g.left(holder, parcels) {
			return true
		}
	}
	for holder := range c.Log.Friends.Offered() {
		l, waits := c.look(now, holder)
		if l.fresh && g.weigh(l.sample.Traces()) {
			return true
		}
		l.fresh, busy = false, busy || waits
	}
	switch {
	case busy:
		c.Log.Guard.Hold(comparing)
	case g.contradicted:
		c.Log.Guard.Hold(foreign)
	case g.doubt != "":
		c.Log.Guard.Hold(fmt.Sprintf(unproven, g.doubt))
	}
	return !busy && !g.contradicted && g.doubt == ""
}

// traces are those of all that the log has converted.
func (p *Past) traces() format1.Traces {
	t := format1.Traces{}
	t.AddAcked(p.acked)
	t.AddEras(p.eras)
	for _, e := range p.entries {
		t.AddBoot(e.at.Boot)
	}
	for _, o := range p.outcomes {
		t.AddBoot(o.at.Boot)
	}
	for _, origin := range p.origins {
		t.AddBoot(format1.ReadPosition(wire.NewReader(origin)).Boot)
	}
	return t
}
