package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Bounds on a list, which keep it within what a keeper stores.
const (
	mostAsked   = 64
	mostRetired = 32
)

// A friendList is what each friend holds, so that a catch-up knows whom to ask.
type friendList struct {
	names   []identity.Name // the friends, as the settings have them
	former  []identity.Name // that have left those, and may hold what no friend does
	retired []identity.Name // that are revoked, and whose batches all have other copies
}

// relist adds to the list, and seals it for the copier.
func (l *Log) relist(former, retired []identity.Name) {
	others := func(most int, lists ...[]identity.Name) []identity.Name {
		all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
		all = slices.DeleteFunc(all, func(n identity.Name) bool { return slices.Contains(l.names, n) })
		return all[:min(len(all), max(0, most))]
	}
	l.former, l.retired = others(mostAsked-len(l.names), l.former, former), others(mostRetired, l.retired, retired)
	plain := appendNames(nil, slices.Concat(l.names, l.former))
	if len(l.retired) > 0 {
		plain = appendNames(append(plain, 0), l.retired) // no name is empty
	}
	l.copier.list = string(l.seal('f', plain))
}

func appendNames(b []byte, names []identity.Name) []byte {
	for _, name := range slices.Sorted(slices.Values(names)) {
		b = wire.AppendBytes(b, name)
	}
	return b
}

// openList returns nothing unless the seal is genuine.
func (l *Log) openList(sealed string) (asked, retired []identity.Name) {
	into := &asked
	for r := l.open('f', []byte(sealed)); r.Len() > 0; {
		if name := identity.Name(r.Bytes(identity.MaxName)); name != "" {
			*into = append(*into, name)
		} else {
			into = &retired
		}
	}
	return asked, retired
}

// forgetFormer takes the former friends off the list once each Safe batch is at one of the others.
func (l *Log) forgetFormer() {
	if len(l.former) > 0 && !slices.ContainsFunc(l.batches[:l.after(Safe)], func(b *batch) bool { return b.holders == 0 }) {
		revoked := slices.DeleteFunc(l.former, func(name identity.Name) bool { return !l.notices.Revoked(name) })
		l.former = nil
		l.relist(nil, revoked)
	}
}
