package mail

import "errors"

// LostPlace refuses a cursor that cannot show whether its reader has had what comes next. That takes a lost disk which had
// the only record of what the reader got, and more of that than the cursor can name.
type LostPlace struct {
	// Cursor goes on from the same place. It skips nothing, and may repeat items under the same ids.
	Cursor string
}

func (*LostPlace) Error() string {
	return "after a lost disk the node cannot tell all that this cursor has had: " +
		"go on from the cursor in this answer, which misses nothing, and skip what you have already had by its id"
}

// GoOn reads after a cursor for a reader that needs no warning of repeats. So it never fails with a [LostPlace].
func GoOn[T any](after string, read func(after string) ([]T, string, error)) ([]T, string, error) {
	list, cursor, err := read(after)
	if lost, ok := errors.AsType[*LostPlace](err); ok {
		return read(lost.Cursor)
	}
	return list, cursor, err
}
