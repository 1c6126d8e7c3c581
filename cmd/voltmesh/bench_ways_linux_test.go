package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

// A way is one of the ways to use a node.
type way struct {
	name string
	send func(m *member, to, body string)
	read func(m *member) (messages int) // all that is not acknowledged
}

var ways = []way{{
	name: "cli",
	send: func(m *member, to, body string) {
		_, _, err := m.try(body, "send", to)
		check(m.t, err)
	},
	read: func(m *member) int { return strings.Count(m.do("inbox"), "\n") + 1 },
}, {
	name: "http",
	send: func(m *member, to, body string) { m.call(http.MethodPost, "/v1/send/"+to, body) },
	read: func(m *member) (messages int) {
		for page := (client.InboxPage{}); ; {
			// It finds the cursor and counts the messages without decoding them.
			text := m.call(http.MethodGet, "/v1/inbox?after="+page.Cursor, "")
			n := strings.Count(text, `"from":`)
			if messages += n; n == 0 {
				return messages
			}
			check(m.t, json.Unmarshal([]byte("{"+text[strings.LastIndex(text, `"cursor"`):]), &page))
		}
	},
}, {
	name: "go",
	send: func(m *member, to, body string) {
		_, err := m.api.Send(m.t.Context(), to, []byte(body), client.SendOptions{})
		check(m.t, err)
	},
	read: func(m *member) int { messages, _ := m.readAll(); return messages },
}}

func (m *member) readAll() (messages int, cursor string) {
	for {
		page, err := m.api.Inbox(m.t.Context(), cursor, 0)
		check(m.t, err)
		if messages, cursor = messages+len(page.Messages), page.Cursor; len(page.Messages) == 0 {
			return messages, cursor
		}
	}
}

var accessOf = map[*member][2]string{}

func (m *member) call(method, path, body string) string {
	if _, known := accessOf[m]; !known {
		address, token, err := folder.Access(m.dir)
		check(m.t, err)
		accessOf[m] = [2]string{"http://" + address, "Bearer " + token}
	}
	request, err := http.NewRequest(method, accessOf[m][0]+path, strings.NewReader(body))
	check(m.t, err)
	request.Header.Set("Authorization", accessOf[m][1])
	response, err := m.api.HTTP.Do(request)
	check(m.t, err)
	defer response.Body.Close()
	var answer strings.Builder
	if _, err := io.Copy(&answer, response.Body); err != nil || response.StatusCode/100 != 2 {
		m.t.Fatalf("%s: %v, %s", path, err, &answer)
	}
	return answer.String()
}

// BenchmarkWays times one client of a node that has one friend, who is its keeper. In the second half, 100,000
// messages have gone from the friend to the node, and are still in its inbox.
func BenchmarkWays(b *testing.B) {
	const batch = 200
	for _, stored := range []int{0, 100_000} {
		b.Run(fmt.Sprint("stored=", stored), func(b *testing.B) {
			center, friends := hub(b, 1)
			friend := friends[0]
			if stored > 0 {
				friend.fill(center, stored, 200)
			}
			run := func(name string, each func(b *testing.B)) {
				b.Run(name, func(inner *testing.B) {
					center.t = inner
					defer func() { center.t = b }()
					each(inner)
				})
			}
			read := func(name string, want int) {
				for _, w := range ways {
					run("read/"+name+"/"+w.name, func(b *testing.B) {
						for b.Loop() {
							if got := w.read(center); got != want {
								b.Fatalf("read %d of %d messages", got, want)
							}
						}
						b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*want), "µs/message")
					})
				}
			}
			for _, size := range []int{1, 1 << 10, 64 << 10} {
				for _, w := range ways {
					run(fmt.Sprintf("send/%dB/%s", size, w.name), func(b *testing.B) {
						for body := strings.Repeat("x", size); b.Loop(); {
							w.send(center, friend.name, body)
						}
					})
					eventually(b, "the mail to be delivered", func() bool { return center.status().Mail.Pending == 0 })
				}
				if stored == 0 {
					friend.fill(center, batch, size)
					read(fmt.Sprint(size, "B"), batch)
					_, cursor := center.readAll()
					check(b, center.api.Ack(b.Context(), cursor))
					eventually(b, "the inbox to be empty", func() bool { return center.status().Mail.Unread == 0 })
				}
			}
			if stored > 0 {
				read("all", stored)
			}
			run("start", center.benchmarkStart)
		})
	}
}

// benchmarkStart times a restart until the API answers, and reports what it then holds.
func (m *member) benchmarkStart(b *testing.B) {
	var cpu time.Duration
	for b.Loop() {
		b.StopTimer()
		m.kill()
		b.StartTimer()
		m.startMeasured()
		cpu += m.cpu()
	}
	b.ReportMetric(cpu.Seconds()*1000/float64(b.N), "node-ms/op")
	b.ReportMetric(m.figure("RssAnon")/1024, "anon-MiB")
	b.ReportMetric(m.figure("RssFile")/1024, "file-MiB")
	b.ReportMetric(m.figure("Threads"), "threads")
}

// BenchmarkFullOutbox times a restart, until the node has caught up, with b.N messages for a name that is out of reach.
func BenchmarkFullOutbox(b *testing.B) {
	center, _ := hub(b, 1)
	center.flood(256, b.N, 200, "away")
	center.kill()
	b.ResetTimer()
	center.startMeasured()
	eventually(b, "the node to catch up", func() bool { s := center.status().Mail; return s.CaughtUp && s.Pending == b.N })
	b.StopTimer()
	b.ReportMetric(b.Elapsed().Seconds()*1000, "start-ms")
	b.ReportMetric(center.figure("RssAnon")/1024, "anon-MiB")
	time.Sleep(2 * time.Second) // for the letters' first timers
	before := center.cpu()
	time.Sleep(5 * time.Second)
	b.ReportMetric((center.cpu()-before).Seconds()*1000/5, "idle-ms/s")
}
