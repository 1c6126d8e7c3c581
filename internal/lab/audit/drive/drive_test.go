package drive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// scripted is a driver for one node, "a", that gives these answers in turn. An empty one breaks the connection.
// Each request's key and address are added to asked.
func scripted(t *testing.T, asked chan<- string, answers ...string) *driver {
	left := make(chan string, len(answers))
	for _, text := range answers {
		left <- text
	}
	close(left)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/key-stamp" {
			fmt.Fprint(w, `{"stamp":"stamp-"}`)
			return
		}
		asked <- r.Header.Get("Idempotency-Key") + r.URL.String()
		text := <-left
		if text == "" {
			panic(http.ErrAbortHandler)
		}
		var status int
		fmt.Sscan(text, &status)
		w.WriteHeader(status)
		fmt.Fprint(w, text[4:])
	}))
	t.Cleanup(server.Close)
	a := &node{name: "a", api: &api{address: strings.TrimPrefix(server.URL, "http://"), client: server.Client()}}
	return &driver{Network: &record.Network{End: time.Minute}, zero: time.Now(), nodes: map[string]*node{"a": a}}
}

func TestOnlyADoubtfulOfferWithAKeyIsRepeated(t *testing.T) {
	asked := make(chan string, 9)
	d := scripted(t, asked, `429 {}`, "", "", `202 {"id":"x","copies":3}`)
	l := record.Letter{From: "a", To: "b", Size: record.MinSize, Deadline: time.Second}
	d.Letters = []record.Letter{l, l, l}
	d.Letters[0].Keyed, d.Letters[2].Keyed, d.Letters[1].Urgent = true, true, true
	var got []string
	for i := range d.Letters {
		d.send(t.Context(), i)
		for _, c := range d.Letters[i].Calls {
			got = append(got, fmt.Sprint(<-asked, " ", c.Status, c.ID))
		}
	}
	const send = "/v1/send/b?deadline=1s "
	if want := []string{"stamp-letter-0" + send + "429", "/v1/send/b?deadline=1s&urgent=true -1", "stamp-letter-2" + send + "-1", "stamp-letter-2" + send + "202x"}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAReaderKeepsItsCursorAndNotesWhatIsOdd(t *testing.T) {
	asked := make(chan string, 9)
	d := scripted(t, asked, `200 {"messages":[{"id":"x","from":"b","body":"aGk=","hops":2}],"cursor":"c1"}`, `400 {"error":"no"}`, `200 {"cursor":"c1"}`)
	box := &inbox{driver: d, node: d.nodes["a"]}
	var got []string
	for range 3 {
		got = append(got, fmt.Sprint(box.read(t.Context(), 0), <-asked))
	}
	if want := []string{"1/v1/inbox?wait=0s", "-1/v1/inbox?after=c1&wait=0s", "0/v1/inbox?after=c1&wait=0s"}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q", got)
	}
	if len(d.Reads) != 1 || d.Reads[0].Digest != record.Digest([]byte("hi")) || len(d.Oddities) != 1 || d.Oddities[0].Status != 400 {
		t.Errorf("%+v %+v", d.Reads, d.Oddities)
	}
}
