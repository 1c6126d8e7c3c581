package forward

import (
	"context"
	"net"
	"net/http"
	"net/mail"
	"net/textproto"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

// A hook is a server with no socket, so that it can run on a test's clock. It is given an item's id, and returns a status.
type hook func(id string) int

func (h hook) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: h(r.Header.Get("Idempotency-Key")), Body: http.NoBody}, nil
}

// stormy has a backlog of mail, and from some moment on the bulletins "first" and "second".
type stormy struct {
	numbered
	warning chan struct{} // closed at that moment
}

func (s stormy) warns() bool {
	select {
	case <-s.warning:
		return true
	default:
		return false
	}
}

func (s stormy) BulletinGrowth() <-chan struct{} {
	if s.warns() {
		return nil
	}
	return s.warning
}

func (s stormy) Bulletins(after string) (bulletin.Page, error) {
	if !s.warns() || after != "" {
		return bulletin.Page{}, nil
	}
	return bulletin.Page{Bulletins: []bulletin.Bulletin{{ID: "first"}, {ID: "second"}}, Cursor: "second", Changed: true}, nil
}

func isBulletin(id string) bool { return id == "first" || id == "second" }

// weather forwards a stormy node's items to a hook, one request at a time. The bulletins come after the calm.
func weather(t *testing.T, calm, storm time.Duration, answer hook) {
	var mu sync.Mutex
	defer func(usual http.RoundTripper) { web.Transport = usual }(web.Transport)
	web.Transport = hook(func(id string) int { mu.Lock(); defer mu.Unlock(); return answer(id) })
	node := stormy{numbered{ack: func(int) error { return nil }}, make(chan struct{})}
	ctx, stop := context.WithTimeout(t.Context(), calm+storm)
	defer stop()
	time.AfterFunc(calm, func() { close(node.warning) })
	Run(ctx, func(folder.Forward) Node { return node }, t.TempDir(), []folder.Forward{{Name: "hook", Webhook: &url.URL{Scheme: "http", Host: "hook"}}})
}

func TestBulletinsGetTheNextRequestsThatARateLimitAllows(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 5 * time.Second, time.Minute} {
		for tenth := range 10 {
			synctest.Test(t, func(t *testing.T) {
				began, calm := time.Now(), 3*gap+gap*time.Duration(tenth)/10+time.Millisecond
				var taken []string
				nextAt := began
				weather(t, calm, 5*gap+2*lastPause, func(id string) int {
					if time.Now().Before(nextAt) {
						return http.StatusTooManyRequests
					}
					if nextAt = began.Add(time.Since(began).Truncate(gap) + gap); time.Since(began) >= calm {
						taken = append(taken, id)
					}
					return http.StatusOK
				})
				if len(taken) < 3 || taken[0] != "first" || taken[1] != "second" || slices.ContainsFunc(taken[2:], isBulletin) {
					t.Errorf("with a request each %s and bulletins at %s, the server takes %v", gap, calm, taken)
				}
			})
		}
	}
}

func TestABulletinThatIsNeverTakenStopsNoMail(t *testing.T) {
	for _, status := range []int{403, 404, 422, 429, 500, 503} {
		synctest.Test(t, func(t *testing.T) {
			began, taken := time.Now(), 0
			weather(t, 0, time.Minute, func(id string) int {
				if isBulletin(id) {
					return status
				} else if time.Since(began) < time.Second {
					return http.StatusServiceUnavailable
				}
				taken++
				return http.StatusOK
			})
			if taken != backlog {
				t.Errorf("with %d, the server has %d messages", status, taken)
			}
		})
	}
}

func TestARefusedTokenIsTriedRarelyAndTheMailStays(t *testing.T) {
	// A server may forbid only one item, so there the message and both bulletins each have their tries.
	for status, most := range map[int]int{http.StatusUnauthorized: 4, http.StatusForbidden: 3 * 3} {
		synctest.Test(t, func(t *testing.T) {
			began, taken := time.Now(), 0
			var failures []time.Time
			weather(t, time.Second, 3*time.Hour+16*time.Minute, func(string) int {
				if time.Since(began) > 3*time.Hour {
					taken++
					return http.StatusOK
				}
				failures = append(slices.DeleteFunc(failures, func(at time.Time) bool { return time.Since(at) > 10*time.Minute }), time.Now())
				if len(failures) == most+1 {
					t.Errorf("with %d, there are over %d tries in ten minutes after %s", status, most, time.Since(began))
				}
				return status
			})
			if taken != backlog+2 {
				t.Errorf("with %d, the server has %d items in the end", status, taken)
			}
		})
	}
}

func TestAForbiddenMessageHoldsNoBulletinUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taken := 0
		weather(t, time.Hour, time.Second, func(id string) int {
			if !isBulletin(id) {
				return http.StatusForbidden
			}
			taken++
			return http.StatusOK
		})
		if taken != 2 {
			t.Errorf("the server has %d bulletins", taken)
		}
	})
}

// watched tells of each try that fails.
type watched struct {
	stormy
	failed func(error)
}

func (w watched) Tried(_ identity.Name, err error) {
	if err != nil {
		w.failed(err)
	}
}

func TestForwardsThatShareARefusedPasswordGiveItOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var logins, tries atomic.Int32
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go refuseLogins(textproto.NewConn(conn), &logins)
		}
	}()
	ctx, stop := context.WithCancel(t.Context())
	node := watched{stormy{warning: make(chan struct{})}, func(err error) {
		if ctx.Err() == nil && (!strings.Contains(err.Error(), "535") || !strings.Contains(err.Error(), "check its password")) {
			t.Errorf("the warning is: %v", err)
		}
		if tries.Add(1) == 20 {
			stop()
		}
	}}
	close(node.warning)
	var all []folder.Forward
	for _, name := range []identity.Name{"ana", "ben", "desk"} {
		server := &url.URL{Scheme: "smtp", User: url.UserPassword("house", "old"), Host: listener.Addr().String()}
		all = append(all, folder.Forward{Name: name, SMTP: server, To: &mail.Address{Address: string(name) + "@home.example"}})
	}
	began := time.Now()
	Run(ctx, func(folder.Forward) Node { return node }, t.TempDir(), all)
	if n := int(logins.Load()); n == 0 || n > 1+int(time.Since(began)/(30*time.Second)) {
		t.Errorf("%d logins have failed in %s", n, time.Since(began))
	}
}

func refuseLogins(conn *textproto.Conn, logins *atomic.Int32) {
	defer conn.Close()
	conn.PrintfLine("220 mail")
	for line, err := conn.ReadLine(); err == nil; line, err = conn.ReadLine() {
		if strings.HasPrefix(line, "AUTH") {
			logins.Add(1)
			conn.PrintfLine("535 5.7.8 Authentication failed")
		} else {
			conn.PrintfLine("250-mail\r\n250 AUTH PLAIN")
		}
	}
}
