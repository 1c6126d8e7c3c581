package invite

import (
	"encoding/json"
	"math"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/state"
)

// Each talk is a row under its name. The book limits their number, and only the owner's own words leave tombstones.
var table = &state.Table{
	ID: state.Invitations, Class: state.Reserved, Merge: merge, NoTexts: true,
	Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: math.MaxInt},
}

// clockRow has only a reading, so that no talk need be written again as time passes.
const clockRow = "/"

func keyOf(name identity.Name) state.Key { return state.Key{Table: table, Name: string(name)} }

type row struct {
	reading
	Talk talk `json:",omitzero"`

	// v0.6 logged only invitations that waited for the owner, in these fields.
	Keys   identity.Generation `json:",omitzero"`
	Letter letter              `json:",omitzero"`
	Left   time.Duration       `json:",omitzero"`
}

// decode gives a blank talk for a row that it cannot read.
func decode(value []byte) (r row) {
	if json.Unmarshal(value, &r) != nil {
		return row{}
	}
	if r.Left > 0 {
		r.Talk = talk{Keys: r.Keys}
		r.Talk.hearInvitation(r.Clock, r.Letter, r.Left)
	}
	return r
}

func (r reading) put(t talk) state.Put {
	value, _ := json.Marshal(row{reading: r, Talk: t})
	if len(value) > state.MaxReservedValue && t.Card != "" { // it is made up
		t.Card = ""
		return r.put(t)
	}
	return state.Put{Key: keyOf(t.Name), Value: value}
}

// merge takes the talk that was opened last, and of one talk its end. An owner's no on the disk that went on may be
// later than all that the other has, whatever the clocks say.
func merge(older, newer []byte) []byte {
	a, b := decode(older).Talk, decode(newer).Talk
	if a.Stage != "" && b.Stage != withdrawn && b.Stage != declined && (a.Opened > b.Opened || a.Opened == b.Opened && a.progress() > b.progress()) {
		return older
	}
	return newer
}

// Import takes the file in which earlier releases kept their book, and must come before all other calls. A row that is
// newer than those releases stays. v0.6 listed apart the words that were taken back, in case the file was an old copy.
func (p *Porter) Import(now time.Duration, file []byte, takenBack func(word string) bool, done func(error)) {
	var old struct {
		reading
		Talks []talk
	}
	if json.Unmarshal(file, &old) != nil { // the owners can say it all again
		old.Talks = nil
	}
	stored, _, err := p.load(now)
	if err != nil {
		done(err)
		return
	}
	all, undated := group{done: done}, old.Clock.IsZero()
	for i, t := range old.Talks {
		if undated { // v0.5 noted none of these
			old.reading, t.Told = reading{p.Host.Wall(), p.Host.Wall()}, true
			t.Keys, _ = p.Host.Keys(t.Name)
		}
		if t.Opened, t.Told = int64(i+1), t.Told || t.Owed != ""; t.willing() && takenBack(t.Mine) { // what it owes may have left
			if t.no(old.Clock); t.Theirs == "" { // a second no would end a later invitation too
				t.Owed = ""
			}
		}
		if put := old.put(t); stored[t.Name].Opened == 0 {
			put.Born = state.Beginning
			p.Node.Commit(now, state.Change{Put: []state.Put{put}}, all.add())
		}
	}
	all.wait()
}
