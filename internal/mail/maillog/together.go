package maillog

import "harborline.example/voltmesh/internal/mail/maillog/batch"

// A group says how far a call of Together has come.
type group uint8

const (
	noGroup group = iota
	groupEmpty
	groupBegun
)

// Together has the records that write appends share one batch, so that nothing can keep some of them without the others.
// That holds until the batch is full, so it is sure for 12 KiB. It takes the size of those records that are no mail.
// If none of them ends another record, bulk lets them follow other records in a batch.
func (l *Log) Together(aside int, bulk bool, write func()) {
	// A friend that is full takes the whole batch if some record in it frees room there, so it should have no others.
	if b := l.disk.Filling; b != nil && aside > 0 && (len(b.Body)+aside > asideInBatch || !bulk && l.Copier.Tight() != 0 && b.Rare().Ends == 0) {
		l.disk.Filling = nil
	}
	if aside > 0 {
		l.group = groupEmpty
	}
	write()
	l.group = noGroup
}

func (l *Log) joinGroup() {
	if l.group == groupBegun && l.disk.Filling != nil && len(l.disk.Filling.Body) < batch.FullSize {
		l.Join()
	}
	if l.group == groupEmpty {
		l.group = groupBegun
	}
}
