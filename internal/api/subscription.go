package api

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/forward"
	"harborline.example/voltmesh/internal/mail"
)

// A subscription shows a phone what is in the inbox and in force. It acknowledges nothing.
type subscription struct {
	names  string
	topics [2]*topic // either may be nil
	once   bool
	began  time.Time // its call

	given      *bookmarks
	subscriber uint64 // tells apart tokens, people and sets of topics
	from       int64  // what it was given before this Unix time is left out

	idle  chan struct{} // has a value while nothing is unsent, and to take that makes it read again
	place func(Desk)    // see [streams.add]
}

// A notification also says how it can have been shown out of the inbox's order. The node's own letters and the others are
// confirmed apart, so either kind can overtake the other. One that is behind turned up after later ones.
type notification struct {
	forward.Notification
	own, behind bool
	came        time.Time // to the inbox
}

// isLive reports whether a stream must give n wherever it begins. The search for that place can take many seconds.
func (s *subscription) isLive(n notification) bool { return !s.once && n.came.After(s.began) }

type topic struct {
	desk   Desk
	growth func() <-chan struct{} // nil for closed mail
	read   func(after string) (_ []notification, cursor string, _ error)

	before, cursor string
	unsent         []notification // the last of those between the two
}

// position is a cursor that passes nothing unsent.
func (t *topic) position() string {
	switch {
	case t == nil:
		return ""
	case len(t.unsent) > 0:
		return t.before
	}
	return t.cursor
}

// advance drops what is unsent, and reads on.
func (t *topic) advance() error {
	list, cursor, err := t.read(t.cursor)
	if err == nil {
		t.before, t.cursor, t.unsent = t.cursor, cursor, list
	}
	return err
}

// bulletinTopic has the order of sending, so any bulletin may have come after a later one.
func (s *server) bulletinTopic() *topic {
	return &topic{growth: s.backend.BulletinGrowth, read: func(after string) (list []notification, _ string, _ error) {
		page, err := s.backend.Bulletins(after)
		for _, b := range page.Bulletins {
			list = append(list, notification{Notification: forward.OfBulletin(b).Notification("bulletins"), behind: true})
		}
		return list, page.Cursor, err
	}}
}

// mailTopic reads one message at a time, and keeps only its notification. So a phone that stalls holds a few kB.
func (s *server) mailTopic(r *http.Request) (*topic, error) {
	if r.Context().Value(deskKey{}) == nil { // its people were not known when the call began
		desk, err := s.deskFor(r)
		if err != nil {
			return nil, err
		}
		r = r.WithContext(context.WithValue(r.Context(), deskKey{}, desk))
	}
	look, err := s.inboxOf(r)
	if !r.Form.Has("reader") { // a phone is not the reader with no name, and gets what is kept for others too
		look = func(limit int) ([]mail.Message, string, error) { return deskOf(r).Inbox(r.Form.Get("after"), limit) }
	}
	if err == nil {
		_, _, err = look(1)
	}
	if err != nil {
		return nil, err
	}
	me, err := deskOf(r).Me()
	if err != nil {
		return nil, err
	}
	return &topic{desk: deskOf(r), growth: deskOf(r).InboxGrowth, read: func(after string) (list []notification, _ string, _ error) {
		asked := time.Now()
		messages, cursor, err := mail.GoOn(after, func(after string) ([]mail.Message, string, error) { // ntfy has no way to warn
			r.Form.Set("after", after)
			return look(1)
		})
		for _, m := range messages {
			list = append(list, notification{forward.OfMessage(MessageJSON(m)).Notification("mail"), string(m.From) == me.Node, m.Behind, asked.Add(m.Delay - m.Age)})
		}
		return list, cursor, err
	}}, nil
}

// errOpened has a topic read again at once.
var errOpened = errors.New("the mail has opened")

// closedMailTopic lets bulletins pass, and becomes the real topic once the mail is open. Nothing tells the mail that waited for
// that moment from older mail, so a client that named no place gets all.
func (s *server) closedMailTopic(r *http.Request, sub *subscription) *topic {
	t := new(topic)
	t.read = func(string) ([]notification, string, error) {
		open, err := s.mailTopic(r)
		if since := r.Form.Get("since"); err == nil && !slices.Contains([]string{"", "none", "latest"}, since) {
			alone := *sub
			alone.topics = [2]*topic{1: open}
			err = alone.beginAt(since)
		}
		if r.Form.Del("after"); err != nil {
			return nil, "", err
		}
		*t = *open
		sub.place(t.desk)
		return nil, "", errOpened
	}
	return t
}

// skipUntil passes what is known to have been here before a Unix time. A notification's own time is that of its sending,
// which may be long before it came.
func (s *subscription) skipUntil(unix int64) error {
	now := time.Now().Unix()
	s.from = min(unix, now)
	isNew := func(n notification) bool { return (now >= unix || s.isLive(n)) && !s.had(n) }
	stood := s.given.cursorsBefore(s.subscriber, unix)
	for i, t := range s.topics {
		if t != nil && stood[i] != "" {
			if _, _, err := t.read(stood[i]); err == nil {
				t.cursor = stood[i]
			}
		}
		for t != nil {
			if err := t.advance(); err != nil {
				return err
			}
			if i := slices.IndexFunc(t.unsent, isNew); i >= 0 || len(t.unsent) == 0 {
				t.unsent = t.unsent[max(0, i):]
				break
			}
		}
	}
	return nil
}

func (s *subscription) had(n notification) bool {
	mark, ok := s.given.find(s.subscriber, n.ID)
	return ok && mark.at < s.from
}

// resume goes on from a bookmark, and reports whether its cursor is still good.
func (t *topic) resume(cursor, id string) bool {
	if t.cursor = cursor; t.advance() != nil {
		t.cursor = ""
		return false
	}
	t.unsent = t.unsent[slices.IndexFunc(t.unsent, func(n notification) bool { return n.ID == id })+1:]
	return true
}

// skip passes what a phone has had or does not want. With no bookmark, a topic that lacks the id is given whole,
// and so is one in which a letter before the id may have come after it.
func (s *subscription) skip(since string) error {
	mark, marked := s.given.find(s.subscriber, since)
	for i, t := range s.topics {
		if t == nil || marked && t.resume(mark.cursors[i], mark.id) {
			continue
		}
		passed := map[bool]bool{} // by whether they are the node's own
	search:
		for ahead := *t; ; {
			if err := ahead.advance(); err != nil {
				return err
			} else if len(ahead.unsent) == 0 {
				break
			}
			for i, n := range ahead.unsent {
				if n.ID != since && s.isLive(n) {
					break search
				}
				switch since {
				case "latest":
					*t, t.unsent = ahead, ahead.unsent[i:]
				case "", "none":
					*t, t.unsent = ahead, ahead.unsent[i+1:]
				case n.ID:
					if !passed[!n.own] {
						*t, t.unsent = ahead, ahead.unsent[i+1:]
					}
					break search
				default:
					if passed[n.own] = true; n.behind {
						break search
					}
				}
			}
		}
	}
	return nil
}

// passes reports whether a read that failed will work later, on this connection.
func passes(err error) bool {
	return describe(err).StatusCode == http.StatusServiceUnavailable && !errors.Is(err, ErrStopping)
}

// flow waits while a topic is closed, since a client that comes again without `since` would miss what came meanwhile.
// It ends at any other error.
func (s *subscription) flow(ctx context.Context, send sink) {
	sign := func(event string) error {
		return send(forward.Notification{ID: rand.Text()[:12], Time: time.Now().Unix(), Event: event, Topic: s.names})
	}
	if !s.once && sign("open") != nil {
		return
	}
	beat := time.Tick(keepAlive)
flowing:
	for ctx.Err() == nil {
		var grown [2]<-chan struct{}
		var again <-chan time.Time
		var next *topic // in the order of the first time, so that an id means the same to phones that share a token
		for i, t := range s.topics {
			if t == nil {
				continue
			}
			if t.growth != nil {
				grown[i] = t.growth()
			}
			if len(t.unsent) == 0 {
				err := t.advance()
				if err == errOpened {
					continue flowing
				} else if err != nil && (s.once || !passes(err)) {
					return
				} else if err != nil {
					again = time.After(time.Second)
				}
			}
			if len(t.unsent) > 0 && (next == nil || s.given.precedes(s.subscriber, t.unsent[0].ID, next.unsent[0].ID)) {
				next = t
			}
		}
		if next != nil {
			n := next.unsent[0]
			if next.unsent = next.unsent[1:]; s.had(n) {
				continue
			}
			s.given.add(bookmark{s.subscriber, n.ID, [2]string{s.topics[0].position(), s.topics[1].position()}, time.Now().Unix()})
			if send(n.Notification) != nil {
				return
			}
			continue
		} else if s.once {
			return
		}
		select {
		case s.idle <- struct{}{}:
		case <-ctx.Done():
		case <-grown[0]:
		case <-grown[1]:
		case <-again:
		case <-beat:
			if sign("keepalive") != nil {
				return
			}
		}
	}
}
