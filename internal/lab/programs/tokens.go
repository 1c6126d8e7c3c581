package programs

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/access/register"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

var tokenPlaces = []string{register.OfToken + "phone", register.OfPerson + "ana", register.ByHand}

// A folder has the node's tokens and forwards, and the register's file.
type folder struct {
	places map[access.Pass]string
	file   string
}

// tokens is the part of a program that plays the owner's edits and the daemon. Any start may be on an earlier copy of the folder.
type tokens struct {
	folder
	copies   []folder
	made     []string // the place of each pass, from 1
	unlogged []func(error)
	register *register.Register
}

func passFact(pass access.Pass) string { return fmt.Sprint("pass ", pass) }

func (p *program) startTokens() {
	t := &p.tokens
	if t.copies != nil && p.dice.Chance(0.6) {
		t.folder, t.unlogged = draw.OneOf(p.dice, t.copies...), nil
	}
	t.register, t.places = register.New(), maps.Collect(maps.All(t.places))
	t.reload()
}

// restartTokens is for want of enough real starts.
func (p *program) restartTokens(n *node.Node, now time.Duration) {
	p.startTokens()
	p.tryTokens(n, now)
}

func (t *tokens) reload() {
	t.register.See(register.Folder{Places: maps.Clone(t.places), File: &t.file, Unread: func(string) bool { return false }})
	t.file, _ = t.register.Text()
}

// addToken takes the place of all that its label has had, in any copy. It waits for the log, which gives the order.
func (p *program) addToken(n *node.Node, now time.Duration) {
	if _, err := n.State(now); err != nil {
		return
	}
	t, place := &p.tokens, draw.OneOf(p.dice, tokenPlaces...)
	for i, had := range t.made {
		if had == place && place != register.ByHand {
			p.takeOut(access.Pass(i + 1))
		}
	}
	t.made = append(t.made, place)
	pass := access.Pass(len(t.made))
	t.places[pass] = place
	p.changePass(pass, there)
	t.reload()
	p.logTokens(n, now)
	t.copies = append(t.copies, folder{maps.Clone(t.places), t.file})
}

// revokeToken needs no open log.
func (p *program) revokeToken(n *node.Node, now time.Duration) {
	if t := &p.tokens; len(t.places) > 0 {
		p.takeOut(draw.OneOf(p.dice, slices.Sorted(maps.Keys(t.places))...))
		t.reload()
		p.logTokens(n, now)
	}
}

func (p *program) takeOut(pass access.Pass) {
	if delete(p.tokens.places, pass); !p.tokens.register.Revoked(pass) {
		p.changePass(pass, absent)
	}
}

func (p *program) changePass(pass access.Pass, value string) {
	p.tokens.unlogged = append(p.tokens.unlogged, p.change(passFact(pass), value))
}

// logTokens reports whether the register has heard the log.
func (p *program) logTokens(n *node.Node, now time.Duration) (heard bool) {
	t := &p.tokens
	tables, err := n.State(now)
	for due := err == nil; due && err == nil; {
		var change state.Change
		// A millisecond stands for a second, as no owner renews a link many times in one.
		_, err = t.register.Learn(tables, now, time.Unix(2e9+p.clock().Milliseconds(), 0))
		t.file, _ = t.register.Text()
		if heard = err == nil; heard {
			if change, due = t.register.Unlogged(); due {
				n.Commit(now, change, func(refusal error) { err = refusal })
			}
		}
	}
	if calls := t.unlogged; err == nil && calls != nil {
		t.unlogged = nil
		n.Commit(now, state.Change{}, func(err error) {
			for _, done := range calls {
				done(err)
			}
		})
	}
	return heard
}

// tryTokens tries each that the folder has.
func (p *program) tryTokens(n *node.Node, now time.Duration) {
	if !p.logTokens(n, now) {
		return
	}
	for _, pass := range slices.Sorted(maps.Keys(p.tokens.places)) {
		if p.tokens.register.Revoked(pass) {
			p.see(passFact(pass), absent)
		} else if !p.tokens.register.Dormant(pass) {
			p.see(passFact(pass), there)
		}
	}
}
