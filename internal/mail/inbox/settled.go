package inbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// A sender's next letter says which verdicts it no longer needs. One that has no more to send says so in a request with no
// items. Nobody repeats that, so a crowded inbox prompts the quiet senders whose verdicts it still has.
const (
	leastPromptGap, mostPromptGap = 5 * time.Second, 10 * time.Minute
	mostPrompted                  = 16 // at a time
)

// prompts says when the next go. They grow rarer while they free nothing.
type prompts struct {
	at, gap time.Duration
	last    identity.Name
}

// hearSettled takes the oldest of a request that leads to no verdict.
func (in *Inbox) hearSettled(now time.Duration, s *source, oldest mark.Mark) {
	freed := min(s.search(oldest), len(s.verdicts)-1) // the highest stays, as it would after any letter
	if freed < several || in.log.Failing() {
		return
	}
	if first := s.verdicts[freed].number.Mark; first.Less(oldest) {
		oldest = first
	}
	data := oldest.Append(wire.AppendBytes([]byte{kindSettled}, s.name), none)
	in.log.AppendLazily(now, data)
	in.noteSettled(data)
	in.forget(s)
	in.prompts.at, in.prompts.gap = min(in.prompts.at, now+leastPromptGap), 0
}

func parseSettled(data []byte) (from identity.Name, oldest mark.Mark, err error) {
	r := wire.NewReader(data)
	r.Byte()
	return identity.ReadName(r), mark.Read(r, none), r.Close()
}

func (in *Inbox) noteSettled(data []byte) {
	if from, oldest, err := parseSettled(data); err == nil {
		s := in.source(from)
		if s.oldest = mark.Max(s.oldest, oldest); !s.hasSettled {
			s.hasSettled, in.live = true, in.live+2+len(from)+mark.MaxSize+maillog.RecordOverhead
		}
	}
}

// carrySettled keeps the reason why verdicts are gone, until a later record has a higher one.
func (in *Inbox) carrySettled(data []byte) []byte {
	if from, oldest, _ := parseSettled(data); in.sources[from] != nil && in.sources[from].oldest == oldest {
		return data
	}
	return nil
}

// prompt sends answers that nobody has asked for, to the quiet senders in turn.
func (in *Inbox) prompt(now time.Duration) (next time.Duration) {
	p := &in.prompts
	if in.unsettled <= several || now >= p.at && !in.owesTooMuch() {
		return wire.Never
	}
	if now < p.at {
		return p.at
	}
	var names []identity.Name
	for name, s := range in.sources {
		if len(s.verdicts) > several && s.visit == nil && in.answers() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	from, _ := slices.BinarySearch(names, p.last+"\x00")
	for i := range min(len(names), mostPrompted) {
		p.last = names[(from+i)%len(names)]
		s := in.sources[p.last]
		a := in.head(now, s)
		a.Share = in.share(&visit{from: s, far: 1})
		in.Office.SendWith(now, s.name, post.Receipt, a.AppendTail(a.AppendHead(nil), a.Last.Mark), post.Hints{})
	}
	if len(names) == 0 {
		p.gap = 0
	}
	p.gap = min(max(2*p.gap, leastPromptGap), mostPromptGap)
	p.at = now + p.gap
	return p.at
}
