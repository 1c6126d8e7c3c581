package api

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/forward"
)

// keepAlive is ntfy's own pace. Its phone app gives up on a stream that is silent for much longer.
const keepAlive = 45 * time.Second

const topicsPath = "/{topics}/"

var subscriberSeed = maphash.MakeSeed()

// ntfyRoutes are the part of ntfy's API by which its apps subscribe. They are not in docs/openapi.yaml.
func (s *server) ntfyRoutes() (routes []route) {
	given := new(bookmarks)
	for format, handler := range map[string]http.HandlerFunc{
		"json": s.subscribe(given, overHTTP("application/x-ndjson; charset=utf-8", func(_ string, event []byte) string { return string(event) + "\n" })),
		"sse":  s.subscribe(given, overHTTP("text/event-stream; charset=utf-8", func(kind string, event []byte) string { return fmt.Sprintf("event: %s\ndata: %s\n\n", kind, event) })),
		"ws":   s.subscribe(given, overWebSocket),
		"auth": s.serve(http.StatusOK, func(*http.Request) (any, error) { return map[string]bool{"success": true}, nil }),
	} {
		routes = append(routes, route{http.MethodGet, topicsPath + format, access.Read | access.Person, handler, nil})
	}
	return s.atDesks(routes)
}

// A carrier answers a request with the events that flow gives it.
type carrier func(w http.ResponseWriter, r *http.Request, flow func(context.Context, sink))

type sink func(forward.Notification) error

func overHTTP(contentType string, frame func(kind string, event []byte) string) carrier {
	return func(w http.ResponseWriter, r *http.Request, flow func(context.Context, sink)) {
		if begin(w, http.StatusOK, contentType); r.Method == http.MethodHead {
			return
		}
		phone := http.NewResponseController(w)
		flow(r.Context(), func(n forward.Notification) error {
			event, _ := json.Marshal(n)
			phone.SetWriteDeadline(time.Now().Add(transferTimeout))
			fmt.Fprint(w, frame(n.Event, event))
			return phone.Flush()
		})
	}
}

func overWebSocket(w http.ResponseWriter, r *http.Request, flow func(context.Context, sink)) {
	phone, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	// ntfy's Android app dials again only after a failure, and a closing frame is none. So only a poll ends with one.
	defer phone.CloseNow()
	if once, _ := boolParameter(r, "poll"); once {
		defer phone.Close(websocket.StatusNormalClosure, "")
	}
	flow(phone.CloseRead(r.Context()), func(n forward.Notification) error {
		event, _ := json.Marshal(n)
		ctx, cancel := context.WithTimeout(r.Context(), transferTimeout)
		defer cancel()
		return phone.Write(ctx, websocket.MessageText, event)
	})
}

func (s *server) subscribe(given *bookmarks, carry carrier) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		sub, err := s.readSubscription(r, given)
		if err != nil {
			refuse(w, err)
			return
		}
		if desk, _ := r.Context().Value(deskKey{}).(Desk); sub.topics[1] != nil {
			defer s.streams.add(sub, desk)()
		}
		carry(w, r, sub.flow)
	}
}

func (s *server) readSubscription(r *http.Request, given *bookmarks) (sub *subscription, err error) {
	if err = checkQuery(r, []string{"since", "poll", "scheduled", "person"}); err != nil { // no message is ever scheduled
		return nil, err
	}
	sub = &subscription{names: r.PathValue("topics"), began: time.Now(), given: given}
	sub.subscriber = maphash.Comparable(subscriberSeed, [3]string{secretOf(r), r.Form.Get("person"), sub.names})
	if sub.once, err = boolParameter(r, "poll"); err != nil {
		return nil, err
	}
	var closed error
	for name := range strings.SplitSeq(sub.names, ",") {
		switch name {
		case "bulletins":
			sub.topics[0] = s.bulletinTopic()
		case "mail":
			sub.topics[1], closed = s.mailTopic(r)
		default:
			return nil, refusal(http.StatusNotFound, "no_such_call", "there is no topic %.80q: the topics are mail and bulletins", name)
		}
	}
	if closed != nil && (sub.once || sub.topics[0] == nil || !passes(closed)) {
		return nil, closed
	}
	if bulletins := sub.topics[0]; bulletins != nil && sub.once { // once the answer has begun, a refusal would look like none
		if _, _, err := bulletins.read(""); err != nil {
			return nil, err
		}
	}
	err = sub.beginAt(r.Form.Get("since"))
	if closed != nil {
		sub.topics[1] = s.closedMailTopic(r, sub)
	}
	return sub, err
}

func (s *subscription) beginAt(since string) error {
	if unix, err := strconv.ParseInt(since, 10, 64); err == nil {
		return s.skipUntil(unix)
	} else if ago, err := ParseDuration(since); err == nil {
		return s.skipUntil(time.Now().Add(-ago).Unix())
	} else if since != "all" && (since != "" || !s.once) {
		return s.skip(since)
	}
	return nil
}
