package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Accuracy says what the log alone knows of the time that its clock has counted since a mark was made, for a record that
// lies there. Across a restart it has missed the time off, or has gone by the date.
func (l *Log) Accuracy(made mark.Mark, home Home) wire.Accuracy {
	switch {
	case home.Skew() != 0:
		return wire.Estimated
	case l.Fresh(made) && made.Term >= l.setIn:
		return wire.Exact
	case made.Term != l.Term(), home.Batch == nil, made.Less(home.Batch.Mark): // a catch-up or a trim may have hidden a gap
		return wire.Estimated
	case l.guessed > 0, slices.ContainsFunc(l.gaps, func(g gap) bool { return g.dated && !g.after.Less(l.Key(made)) }):
		return wire.Estimated
	}
	return wire.AtLeast
}
