package letter

// AskedByOldRelease reports whether the request is a question of v0.4 or earlier. Those of later releases say Current.
func (q *Request) AskedByOldRelease() bool {
	return !q.Current && len(q.Items) == 0 && len(q.Drafts) == 0
}
