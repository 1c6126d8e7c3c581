package batch

// WithoutLocal returns a body as friends get it. It is [Blanked] if it had any record of LocalKind or the next kind.
func (b *Batch) WithoutLocal(body []byte) []byte {
	blanked := b.Blank(body, func(r Record) []byte {
		if r.Data[0]&^1 == LocalKind {
			return []byte{KindTick}
		}
		return nil
	})
	if blanked == nil {
		return body
	}
	return blanked
}
