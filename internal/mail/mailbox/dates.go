package mailbox

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// The one row of this table ties a date to a reading of the log's clock. It is there while some application has a time to keep.
var datesTable = &state.Table{ID: state.Dates, Class: state.Reserved, Quota: state.Quota{Rows: 1, Bytes: 64, Tombstones: 1}, NoTexts: true}

var dateKey = state.Key{Table: datesTable}

// anyDate is for a node that has none, since only differences count.
var anyDate = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func encodeDate(reading time.Duration, date time.Time) []byte {
	return binary.AppendVarint(wire.AppendMoment(nil, reading), date.UnixMilli())
}

// readDate gives the reading on the present clock.
func (b *Box) readDate(row state.Row) (reading time.Duration, date time.Time) {
	r := wire.NewReader(row.Value)
	reading = wire.Moment(r) - b.log.Correction(row.At, row.Home)
	millis, _ := binary.Varint(r.Rest())
	return reading, time.UnixMilli(millis)
}

// SteadyDate is the time of day, but while it is kept it goes on with the log's clock. Friends then time its restarts, and no step moves it.
func (b *Box) SteadyDate(now time.Duration) time.Time {
	if b.state != nil {
		if row, kept, _ := b.state.Get(dateKey); kept {
			reading, date := b.readDate(row)
			return date.Add(b.log.Clock(now) - reading)
		}
	}
	return b.log.Wall()
}

// KeepSteadyDate begins or ends that. With no room, the next call tries again.
func (b *Box) KeepSteadyDate(now time.Duration, keep bool) {
	tables, err := b.State(now)
	if err != nil {
		return
	}
	switch _, kept, _ := tables.Get(dateKey); {
	case keep && !kept:
		date := b.log.Wall()
		if !wire.Plausible(date) {
			date = anyDate
		}
		tables.Commit(now, state.Change{Put: []state.Put{{Key: dateKey, Value: encodeDate(b.log.Clock(now), date)}}}, func(error) {})
	case kept && !keep:
		tables.Commit(now, state.Change{Drop: []state.Key{dateKey}}, func(error) {})
	}
}

// DateIsBehind is [maillog.Log.DateIsBehind].
func (b *Box) DateIsBehind(now time.Duration) bool { return b.log.DateIsBehind(now) }

// redate is [state.Config.Redate].
func (b *Box) redate(table state.TableID, row state.Row) []byte {
	switch table {
	case state.People:
		if t := b.People().read(row); t.correction != 0 {
			return t.change().Put[0].Value
		}
	case state.Dates:
		return encodeDate(b.readDate(row))
	}
	return nil
}
