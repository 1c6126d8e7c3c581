package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"harborline.example/voltmesh/internal/apps/forward"
)

// A subscription shows a phone what is in the inbox and in force. It acknowledges nothing.
type subscription struct {
	names     string
	topics    [2]*topic // either may be nil
	once      bool
	notBefore int64 // in Unix seconds
}

type topic struct {
	growth func() <-chan struct{}
	read   func(after string) (_ []forward.Notification, cursor string, _ error)

	cursor string
	unsent []forward.Notification // from before the cursor
}

func (s *server) bulletinTopic() *topic {
	return &topic{growth: s.backend.BulletinGrowth, read: func(after string) (list []forward.Notification, _ string, _ error) {
		page, err := s.backend.Bulletins(after)
		for _, b := range page.Bulletins {
			list = append(list, forward.OfBulletin(b).Notification("bulletins"))
		}
		return list, page.Cursor, err
	}}
}

// mailTopic reads one message at a time, and keeps only its notification. So a phone that stalls holds a few kB.
func (s *server) mailTopic(r *http.Request) (*topic, error) {
	look, err := s.inboxOf(r)
	return &topic{growth: deskOf(r).InboxGrowth, read: func(after string) (list []forward.Notification, _ string, _ error) {
		r.Form.Set("after", after)
		messages, cursor, err := look(1)
		for _, m := range messages {
			list = append(list, forward.OfMessage(MessageJSON(m)).Notification("mail"))
		}
		return list, cursor, err
	}}, err
}

// skip passes what a phone has had or does not want. A topic that lacks the id is given whole, as ntfy does, and the app drops repeats.
func (s *subscription) skip(since string) error {
	for _, t := range s.topics {
		for cursor := ""; t != nil; {
			list, next, err := t.read(cursor)
			if cursor = next; err != nil {
				return err
			} else if len(list) == 0 {
				break
			}
			for i, n := range list {
				switch since {
				case "latest":
					t.cursor, t.unsent = cursor, list[i:]
				case "", "none", n.ID:
					t.cursor, t.unsent = cursor, list[i+1:]
				}
			}
		}
	}
	return nil
}

// flow ends at any error, and the app then comes again.
func (s *subscription) flow(ctx context.Context, send sink) {
	sign := func(event string) error {
		return send(forward.Notification{ID: rand.Text()[:12], Time: time.Now().Unix(), Event: event, Topic: s.names})
	}
	if !s.once && sign("open") != nil {
		return
	}
	beat := time.Tick(keepAlive)
	for ctx.Err() == nil {
		var grown [2]<-chan struct{}
		idle := true
		for i, t := range s.topics {
			if t == nil {
				continue
			}
			grown[i] = t.growth()
			list, cursor, err := t.read(t.cursor)
			if err != nil {
				return
			}
			for _, n := range append(t.unsent, list...) {
				if ctx.Err() != nil || n.Time >= s.notBefore && send(n) != nil {
					return
				}
			}
			t.cursor, t.unsent, idle = cursor, nil, idle && len(list) == 0
		}
		if !idle {
			continue
		} else if s.once {
			return
		}
		select {
		case <-ctx.Done():
		case <-grown[0]:
		case <-grown[1]:
		case <-beat:
			if sign("keepalive") != nil {
				return
			}
		}
	}
}
