package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/mail"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/forward"
	"harborline.example/voltmesh/internal/host/folder"
)

// officeAndHome starts two friends, of which the first may send bulletins.
func officeAndHome(t testing.TB) (office, home *member) {
	authority := newAuthority(t)
	office, home = enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	office.do("announce", authority.do("network", "allow", "office", "--bulletins"))
	office.start()
	home.start()
	return office, home
}

func (m *member) forwards(name, settings string, args ...any) {
	m.edit(folder.SettingsFile, "[[friend]]", fmt.Sprintf("[[forward]]\nname = %q\n%s\n\n[[friend]]", name, fmt.Sprintf(settings, args...)))
	check(m.t, m.api.Reload(m.t.Context()))
}

// background runs another program until the test ends, and returns its output.
func background(t *testing.T, program string, args ...string) *lockedBuffer {
	cmd, out := exec.CommandContext(t.Context(), need(t, program), args...), new(lockedBuffer)
	cmd.Stdout, cmd.Stderr = out, out
	check(t, cmd.Start())
	t.Cleanup(func() {
		if cmd.Wait(); t.Failed() {
			t.Logf("%s: %.3000s", program, out)
		}
	})
	return out
}

func (l *lockedBuffer) awaits(t *testing.T, texts ...string) {
	t.Helper()
	for _, text := range texts {
		eventually(t, text, func() bool { return strings.Contains(l.String(), text) })
	}
}

func TestAWebhookGetsAllInOrderThroughOutagesAndALostDisk(t *testing.T) {
	t.Parallel()
	var got lockedBuffer
	var status atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var item forward.Item
		if code := int(status.Load()); r.Method == http.MethodPost && code != http.StatusOK {
			http.Redirect(w, r, "/login", code)
		} else if json.NewDecoder(r.Body).Decode(&item) == nil && r.Header.Get("Authorization") == "Bearer sesame" && r.Header.Get("Idempotency-Key") == item.ID {
			fmt.Fprintf(&got, "%s %s;", item.Kind, item.Text)
		}
	}))
	defer server.Close()
	office, home := officeAndHome(t)
	status.Store(http.StatusFound)
	home.forwards("hook", "webhook = %q\ntoken = 'sesame'", server.URL+"/secret")
	office.do("send", "home", "one", "--wait")
	office.do("send", "home", "two", "--wait")
	eventually(t, "a warning", func() bool { return home.warns("forward_failing") })
	home.kill()
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	status.Store(http.StatusOK)
	home.start()
	got.awaits(t, "two")
	office.do("bulletin", "boil water")
	eventually(t, "all to be noted", func() bool {
		return home.status().Mail.Unread == 0 && exists(filepath.Join(home.dir, "forwarded-hook"))
	})
	home.end(os.Interrupt)
	home.start()
	office.do("send", "home", "three")
	if got.awaits(t, "three"); got.String() != "message one;message two;bulletin boil water;message three;" || home.warns("forward_failing") {
		t.Errorf("the server got %q", got.String())
	}
	server.Close()
	office.do("send", "home", "four", "--wait")
	eventually(t, "a warning", func() bool { return home.warns("forward_failing") })
	if text := home.do("status"); strings.Contains(text, "secret") || !strings.Contains(text, "hook") {
		t.Errorf("the status says %s", text)
	}
}

func TestDebiansWebhookAndSMTPServerGetMailOnceTheyAreUp(t *testing.T) {
	t.Parallel()
	office, home := officeAndHome(t)
	dir, web, smtp := t.TempDir(), freeAddress(), freeAddress()
	home.forwards("hook", "webhook = 'http://%s/hooks/mail'", web)
	home.forwards("email", "smtp = 'smtp://%s'\nto = 'Zoë <zoe@harborline.example>'", smtp)
	eventually(t, "both readers", func() bool { return len(home.status().Readers) == 2 })
	want := map[string]string{}
	for _, body := range []string{"need insulin\r\n.\r\nBcc: x", strings.Repeat("\xff\x00", 32<<10)} {
		sent, err := office.api.Send(t.Context(), "home", []byte(body), client.SendOptions{})
		check(t, err)
		want[sent.ID] = body
	}
	eventually(t, "a warning", func() bool { return home.warns("forward_failing") && home.status().Mail.Unread == 2 })
	hooks := fmt.Sprintf(`[{"id": "mail", "execute-command": %q, "command-working-directory": %q, "include-command-output-in-response": true,
		"pass-arguments-to-command": [{"source": "payload", "name": "id"}]}]`, need(t, "touch"), dir)
	check(t, os.WriteFile(dir+"/hooks.json", []byte(hooks), 0o600))
	ip, port, _ := net.SplitHostPort(web)
	background(t, "webhook", "-hooks", dir+"/hooks.json", "-ip", ip, "-port", port)
	background(t, "aiosmtpd", "-n", "-l", smtp, "-c", "aiosmtpd.handlers.Mailbox", dir+"/mail")
	eventually(t, "both to have all", func() bool { return home.status().Mail.Unread == 0 })
	files, _ := filepath.Glob(dir + "/mail/new/*")
	for _, file := range files {
		text, _ := os.ReadFile(file)
		email, err := mail.ReadMessage(strings.NewReader(string(text)))
		check(t, err)
		body, _ := io.ReadAll(base64.NewDecoder(base64.StdEncoding, email.Body))
		id := strings.TrimSuffix(email.Header.Get("Message-ID")[1:], "@voltmesh.invalid>")
		if want[id] == string(body) && email.Header.Get("Subject") == "Message from office" && exists(filepath.Join(dir, id)) {
			delete(want, id)
		}
	}
	if len(files) != 2 || len(want) > 0 {
		t.Errorf("there are %d emails, and %d messages are missing or altered", len(files), len(want))
	}
}

func TestAnNtfyServerRingsAndTheMailStays(t *testing.T) {
	t.Parallel()
	address := freeAddress()
	background(t, "ntfy", "serve", "--listen-http", address)
	office, home := officeAndHome(t)
	home.forwards("phone", "ntfy = 'http://%s/house'", address)
	text := strings.Repeat("€", 5000)
	id := strings.Fields(office.do("send", "home", text, "--urgent", "--wait"))[0]
	eventually(t, "the server to have it", func() bool {
		return slices.ContainsFunc(home.status().Readers, func(r client.ReaderStatus) bool { return r.Name == "phone" && r.Unread == 0 })
	})
	office.do("bulletin", "boil water")
	background(t, "ntfy", "subscribe", "--since", "all", "http://"+address+"/house").awaits(t, id, "Urgent message from office", `"priority":5`, "€…", "boil water")
	if !strings.Contains(home.do("inbox"), text) {
		t.Error("the whole message is gone")
	}
}

func TestNtfysClientSubscribesAtTheNode(t *testing.T) {
	t.Parallel()
	office, home := officeAndHome(t)
	settings, err := folder.Load(home.dir)
	check(t, err)
	url, token := "http://"+settings.API+"/mail,bulletins", home.do("token", "add", "phone", "--can", "read")
	office.do("send", "home", "one", "--wait")
	stream := background(t, "ntfy", "subscribe", "--user", "any:"+token, "--since", "all", url)
	stream.awaits(t, `"message":"one"`)
	var first forward.Notification
	check(t, json.Unmarshal([]byte(stream.String()), &first))

	socket, _, err := websocket.Dial(t.Context(), url+"/ws", &websocket.DialOptions{HTTPHeader: http.Header{"Authorization": {"Bearer " + token}}})
	check(t, err)
	defer socket.CloseNow()
	office.do("send", "home", "two", "--wait")
	for _, want := range []string{`"event":"open"`, `"message":"two"`} {
		if _, event, err := socket.Read(t.Context()); !strings.Contains(string(event), want) {
			t.Fatalf("the socket gave %s, %v", event, err)
		}
	}
	office.do("bulletin", "boil water")
	stream.awaits(t, `"message":"two"`, `"topic":"bulletins","title":"Bulletin from office","message":"boil water","priority":5`)
	for since, want := range map[string]int{first.ID: 2, "all": 3, "latest": 2, "1h": 3, "4000000000": 0, "goneforgood0": 3} {
		out, err := exec.Command(need(t, "ntfy"), "subscribe", "--token", token, "--poll", "--since", since, url).CombinedOutput()
		if err != nil || strings.Count(string(out), "\n") != want {
			t.Errorf("since %s: %v, %s", since, err, out)
		}
	}
	for _, format := range []string{"json", "sse", "ws", "auth"} {
		expectCurl(t, "401", url+"/"+format)
		expectCurl(t, "403", "-u", ":"+home.do("token", "add", format, "--can", "send,metrics,admin"), url+"/"+format)
	}
	home.do("token", "revoke", "phone")
	socket.Read(t.Context()) // the bulletin
	if _, event, err := socket.Read(t.Context()); err == nil {
		t.Errorf("a revoked token got %s", event)
	}
	home.expectInbox("office: one", "office: two")
}

// ntfy's Android app dials again only after a failure, which a closing frame is not.
func TestOnlyAPollEndsWithAClosingFrame(t *testing.T) {
	t.Parallel()
	home := line(t, 1)[0]
	settings, err := folder.Load(home.dir)
	check(t, err)
	subscribe := func(name, query string) *websocket.Conn {
		header := http.Header{"Authorization": {"Bearer " + home.do("token", "add", name, "--can", "read")}}
		socket, _, err := websocket.Dial(t.Context(), "http://"+settings.API+"/bulletins/ws"+query, &websocket.DialOptions{HTTPHeader: header})
		check(t, err)
		t.Cleanup(func() { socket.CloseNow() })
		return socket
	}
	if _, _, err := subscribe("poller", "?poll=1").Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusNormalClosure {
		t.Errorf("a poll ends with: %v", err)
	}
	var phones []*websocket.Conn
	for i := range 16 { // a frame would race with the node's exit
		phones = append(phones, subscribe(fmt.Sprint("phone-", i), ""))
		_, _, err := phones[i].Read(t.Context())
		check(t, err)
	}
	home.do("token", "revoke", "phone-0")
	home.end(syscall.SIGTERM)
	for i, phone := range phones {
		if _, _, err := phone.Read(t.Context()); err == nil || websocket.CloseStatus(err) != -1 {
			t.Errorf("the stream of phone %d ends with: %v", i, err)
		}
	}
}

func TestMistakesInAForwardAreNamed(t *testing.T) {
	t.Parallel()
	home := enroll(newAuthority(t), "home")
	path := filepath.Join(home.dir, folder.SettingsFile)
	clean, err := os.ReadFile(path)
	check(t, err)
	for settings, want := range map[string]string{
		"": "exactly one",
		"webhook = 'http://a.invalid'\nntfy = 'http://a.invalid/b'": "exactly one",
		"webhook = 'a.invalid/b'":                                   "begins with http://",
		"ntfy = 'http://a.invalid/'":                                "end in a topic",
		"smtp = 'smtp://a.invalid'":                                 "needs to",
		"webhook = 'http://a.invalid'\nto = 'a@b.invalid'":          "only for smtp",
		"webhook = 'http://a.invalid'\n[[forward]]\nname = 'X'":     "has that name",
	} {
		check(t, os.WriteFile(path, fmt.Appendf(nil, "%s[[forward]]\nname = 'x'\n%s\n", clean, settings), 0o600))
		home.refuses(want, "run")
	}
}

func BenchmarkForwardingABacklog(b *testing.B) {
	const backlog = 500
	var got atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { got.Add(1) }))
	defer server.Close()
	for b.Loop() {
		b.StopTimer()
		office, home := officeAndHome(b)
		for range backlog {
			_, err := office.api.Send(b.Context(), "home", make([]byte, 200), client.SendOptions{})
			check(b, err)
		}
		eventually(b, "the backlog", func() bool { return home.status().Mail.Unread == backlog })
		got.Store(0)
		b.StartTimer()
		home.forwards("hook", "webhook = %q", server.URL)
		eventually(b, "the server to have it", func() bool { return got.Load() == backlog })
	}
	b.ReportMetric(backlog*float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}

// delayed returns an address that leads to another, and back, each way after a delay.
func delayed(t testing.TB, address string, delay time.Duration) string {
	socket, err := net.ListenPacket("udp", freeAddress())
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	far, _ := net.ResolveUDPAddr("udp", address)
	go func() {
		for near := net.Addr(nil); ; {
			packet := make([]byte, 2048)
			n, from, err := socket.ReadFrom(packet)
			if err != nil {
				return
			}
			to := near
			if from.String() != address {
				near, to = from, far
			}
			time.AfterFunc(delay, func() { socket.WriteTo(packet[:n], to) })
		}
	}()
	return socket.LocalAddr().String()
}

// BenchmarkForward drains a backlog at a node whose friend is 40 ms away.
func BenchmarkForward(b *testing.B) {
	const messages = 300
	for b.Loop() {
		authority := newAuthority(b)
		office, home := enroll(authority, "office"), enroll(authority, "home")
		office.listen, home.listen = delayed(b, office.listen, 40*time.Millisecond), freeAddress()
		befriend(office, home)
		office.start()
		home.start()
		var sending sync.WaitGroup
		for range messages {
			sending.Go(func() {
				for ; b.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
					if _, err := office.api.Send(b.Context(), "home", []byte("safe"), client.SendOptions{}); err == nil {
						return
					}
				}
			})
		}
		sending.Wait()
		eventually(b, "the backlog", func() bool { return home.status().Mail.Unread == messages })
		var count atomic.Int32
		server, start := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { count.Add(1) })), time.Now()
		home.forwards("hook", "webhook = %q", server.URL)
		eventually(b, "each once", func() bool { return count.Load() == messages && home.status().Mail.Unread == 0 })
		b.ReportMetric(messages/time.Since(start).Seconds(), "messages/s")
		server.Close()
	}
}
