package client

import "errors"

// LostPlace reports whether [Client.Inbox], [Client.Next] or [Client.Outcomes] has refused a cursor because, after a lost disk,
// the node cannot tell all that its reader has had. To ask again with that cursor gives the same error. Go on with
// the one that this returns: it misses nothing, but may bring messages or outcomes again, with the same ids.
func LostPlace(err error) (cursor string, lost bool) {
	if e, ok := errors.AsType[*Error](err); ok && e.Code == "lost_place" {
		return e.Cursor, true
	}
	return "", false
}
