package batch

import "harborline.example/voltmesh/internal/mail/mark"

// LocalSize is how many bytes of a record friends do not get.
func LocalSize(data []byte) int {
	if data[0]&^1 != LocalKind {
		return 0
	}
	return len(data) - 1
}

// AddLocal counts a record of the batch, and returns its LocalSize.
func (b *Batch) AddLocal(data []byte) int {
	size := LocalSize(data)
	if size > 0 {
		b.SetRare().Local += size
	}
	return size
}

// IsSpare reports whether a record can add a row to a log that no longer has its batch, or rule one out.
func IsSpare(data []byte) bool {
	return data[0]&^1 == LocalKind || data[0]&^1 == EvictableKind || data[0] == DropKind
}

// Spares returns a body with only such records, or nil if it has none.
func (b *Batch) Spares(body []byte) []byte {
	var records []byte
	for r := range b.Records(body) {
		if IsSpare(r.Data) {
			records = AppendRecord(records, r.Mark, b.Mark, r.Data)
		}
	}
	if records == nil {
		return nil
	}
	return append(Header{}.Append(nil, b.Mark), records...)
}

// CopySize is about the Size of a friend's copy.
func (b *Batch) CopySize() int {
	if b.rare == nil {
		return b.Size
	}
	return b.Size - b.rare.Local
}

// WithoutLocal returns a body as friends get it. It is [Blanked] if it had any record of LocalKind or the next kind.
func (b *Batch) WithoutLocal(body []byte) []byte {
	blanked := b.Blank(body, func(r Record) []byte {
		if LocalSize(r.Data) > 0 {
			return []byte{KindTick}
		}
		return nil
	})
	if blanked == nil {
		return body
	}
	return blanked
}

// WithLocal undoes WithoutLocal for a trim's body that a friend has given, as far as own finds the records that it carried.
func (b *Batch) WithLocal(body []byte, own func(mark.Mark) []byte) []byte {
	if !Blanked(body) {
		return body
	}
	filled := b.rewrite(body, func(r Record) []byte {
		if len(r.Data) == 1 && r.Data[0] == KindTick && !b.Has(r.Mark) {
			return own(r.Mark)
		}
		return nil
	})
	if filled == nil {
		return body
	}
	return append([]byte{0}, filled...) // others may still be missing
}
