package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

const withToken = "HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + token + "\r\n"

// crowd opens connections that each say one thing, and read nothing.
func crowd(t *testing.T, address string, n int, text string) (conns []net.Conn) {
	for range n {
		conn, err := net.Dial("tcp", address)
		Check(t, err)
		t.Cleanup(func() { conn.Close() })
		conn.(*net.TCPConn).SetReadBuffer(4096)
		io.WriteString(conn, text) // it may have had to give way
		conns = append(conns, conn)
	}
	return conns
}

func liveMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

func TestConnectionsThatDoNothingGiveWay(t *testing.T) {
	var manyHeaders strings.Builder
	for i := 0; manyHeaders.Len() < maxHeader-100; i++ {
		fmt.Fprintf(&manyHeaders, "%x:\n", i)
	}
	for name, text := range map[string]string{
		"silent":         "",
		"idle":           "GET /v1/status " + withToken + "\r\n",
		"no token":       "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n",
		"body held back": "GET /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n",
		"endless header": "GET /healthz HTTP/1.1\r\n" + manyHeaders.String(),
	} {
		t.Run(name, func(t *testing.T) {
			f, before := newFake(), liveMiB()
			c, address := start(t, t.Context(), f)
			polled := make(chan error)
			go func() { _, err := c.Inbox(t.Context(), "", time.Minute); polled <- err }()
			<-f.looked
			crowd(t, address, MaxConnections+100, text)
			_, err := c.Send(t.Context(), "a", nil, client.SendOptions{})
			Check(t, err)
			Check(t, <-polled) // a call that is under way keeps its place
			if grown := liveMiB() - before; grown > 32 {
				t.Errorf("they hold %d MiB", grown)
			}
		})
	}
}

// watched is a node that tells of each look at its inbox.
type watched struct {
	*fake
	looks chan struct{}
	page  int // of the largest messages
}

func (w watched) Desk(mail.Person) (Desk, error) { return w, nil }
func (w watched) WithDeparted() Desk             { return w }

func (w watched) InboxOf(_ identity.Name, _ string, limit int) (messages []mail.Message, cursor string, _ error) {
	for range min(limit, w.page) {
		messages = append(messages, mail.Message{Body: make([]byte, mail.MaxBody)})
	}
	w.looks <- struct{}{}
	return messages, "c", nil
}

func startWatched(t *testing.T, page int) (watched, *client.Client, string) {
	w := watched{newFake(), make(chan struct{}, 2*MaxConnections), page}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	server := NewServer(t.Context(), w, token, log.Default())
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return w, client.New(listener.Addr().String(), token), listener.Addr().String()
}

func TestOneCallTooManyIsTurnedAway(t *testing.T) {
	long.Test(t)
	w, _, address := startWatched(t, 0)
	crowd(t, address, MaxConnections, "GET /v1/inbox?wait=1m "+withToken+"\r\n")
	for range MaxConnections {
		<-w.looks
	}
	if answer, _ := io.ReadAll(crowd(t, address, 1, "")[0]); !strings.Contains(string(answer), "too_many_connections") {
		t.Errorf("got %q", answer)
	}
	c := client.New(address, token)
	for range 100 {
		_, err := c.Send(t.Context(), "b", make([]byte, mail.MaxBody), client.SendOptions{})
		if refusal, refused := errors.AsType[*client.Error](err); !refused || refusal.Code != "too_many_connections" {
			t.Fatalf("a send got %v", err)
		}
	}
}

// A redirect keeps the method, so removing the conversation with "." would erase them all.
func TestNoPathIsRedirected(t *testing.T) {
	for _, path := range []string{"/v1/conversations/.", "/v1/conversations/a/..", "/v1/send", "/v1/send//x", "/v1/trace"} {
		if w := record(newFake(), http.MethodDelete, path, "right", nil); w.Code != http.StatusBadRequest || !json.Valid(w.Body.Bytes()) {
			t.Errorf("%s got %d %s", path, w.Code, w.Body)
		}
	}
}

func TestSlowClientsShareOneBoundAndGiveWay(t *testing.T) {
	long.Test(t)
	for name, text := range map[string]string{
		"readers": strings.Repeat("GET /v1/inbox "+withToken+"\r\n", 2),
		"senders": fmt.Sprintf("POST /v1/send/a %sContent-Length: %d\r\n\r\n", withToken, mail.MaxBody),
	} {
		t.Run(name, func(t *testing.T) {
			before := liveMiB()
			_, c, address := startWatched(t, mail.PageBytes/mail.MaxBody)
			crowd(t, address, 600, text)
			time.Sleep(slowTransfer / 4)
			if grown := liveMiB() - before; grown > 2*maxMemory>>20 {
				t.Errorf("they hold %d MiB", grown)
			}
			ctx, cancel := context.WithTimeout(t.Context(), transferTimeout/2)
			defer cancel()
			_, err := c.Send(ctx, "a", make([]byte, mail.MaxBody), client.SendOptions{})
			Check(t, err)
			if page, err := c.Inbox(ctx, "", 0); err != nil || len(page.Messages) == 0 {
				t.Errorf("got %d messages, %v", len(page.Messages), err)
			}
		})
	}
}

// Parsed, a header takes 20 times its size. So the parser gets none that is unfinished, wherever its pieces end.
func TestAFirstHeaderIsGivenOnlyWhole(t *testing.T) {
	for _, header := range []string{"GET / HTTP/1.1\r\nHost: x\r\n\r\n", "GET / HTTP/1.0\n\n"} {
		for sent := 1; sent <= len(header); sent++ {
			tcp, err := net.Listen("tcp", "127.0.0.1:0")
			Check(t, err)
			sender := crowd(t, tcp.Addr().String(), 1, header[:sent])[0]
			sender.Close()
			c, err := listener{Listener: tcp, all: &connections{}}.Accept()
			Check(t, err)
			got, err := io.ReadAll(iotest.OneByteReader(c))
			Check(t, errors.Join(err, c.Close(), tcp.Close()))
			if whole := sent == len(header); whole && string(got) != header || !whole && len(got) > 0 {
				t.Errorf("of %q the parser got %q", header[:sent], got)
			}
		}
	}
}
