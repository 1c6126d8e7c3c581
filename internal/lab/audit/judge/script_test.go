package judge

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// A script writes a record by hand, on the line a-b-c-d. Times are in seconds, and it ends at 200.
type script struct{ *record.Network }

func sec(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func newScript() script {
	links := []record.Link{{A: "a", B: "b", KbitS: 80}, {A: "b", B: "c", KbitS: 80}, {A: "c", B: "d", KbitS: 80}}
	return script{&record.Network{Links: links, Wake: sec(150), End: sec(200), Clients: map[string]record.Client{}, Drops: map[string]int{}}}
}

func (s script) fault(at float64, action, a, b string) {
	s.Faults = append(s.Faults, record.Fault{Action: action, A: a, B: b, Begun: sec(at), Done: sec(at)})
}

func (s script) cut(a, b string, from, to float64) {
	s.fault(from, "cut", a, b)
	s.fault(to, "restore", a, b)
}

// restart kills a node for a second, and does the other actions meanwhile.
func (s script) restart(node string, at float64, actions ...string) {
	for _, action := range append([]string{"kill"}, actions...) {
		s.fault(at, action, node, "")
	}
	s.fault(at+1, "start", node, "")
}

func (s script) list(node string, at float64, ids ...string) {
	s.Listings = append(s.Listings, record.Listing{Begun: sec(at), At: sec(at), Node: node, IDs: ids})
}

type letter struct {
	script
	i int
}

// offer adds a letter from a to c.
func (s script) offer(at, deadline float64, status int) letter {
	s.Letters = append(s.Letters, record.Letter{At: sec(at), From: "a", To: "c", Size: 100, Deadline: sec(deadline)})
	l := letter{s, len(s.Letters) - 1}
	return l.call(at, status, l.id())
}

func (s script) send(at, deadline float64) letter { return s.offer(at, deadline, 202) }

func (l letter) id() string { return fmt.Sprint("id", l.i) }

func (l letter) call(at float64, status int, id string) letter {
	c := record.Call{Begun: sec(at), Done: sec(at + 0.01), Status: status, ID: id, Copies: 2, RetryAfter: "1"}
	l.Letters[l.i].Calls = append(l.Letters[l.i].Calls, c)
	return l
}

func (l letter) first() *record.Call { return &l.Letters[l.i].Calls[0] }

func (l letter) read(at float64) letter {
	l.Reads = append(l.Reads, record.Read{Begun: sec(at), At: sec(at), Node: "c", From: "a", ID: l.id(), Digest: record.Digest(l.Body(l.i)), Hops: 2})
	return l
}

func (l letter) state(at float64, state string) letter {
	l.States = append(l.States, record.State{At: sec(at), Node: "a", ID: l.id(), To: "c", State: state})
	return l
}

func (l letter) deliver(at float64) letter { return l.read(at).state(at, "delivered") }

func (l letter) query(at float64, status int, state string) {
	said := record.State{At: sec(at), Node: "a", ID: l.id(), To: "c", State: state}
	l.Queries = append(l.Queries, record.Query{Said: said, Begun: sec(at), Status: status})
}

// second has the second reader read it.
func (l letter) second(at float64) letter {
	l.read(at).Reads[len(l.Reads)-1].Reader = 1
	return l
}

func (l letter) cancel(at float64) letter {
	l.Letters[l.i].Cancel = &record.Call{Begun: sec(at), Done: sec(at), Status: 200}
	return l
}

// outbox lists a's outbox, with the letter in each of the states.
func (l letter) outbox(at float64, states ...string) {
	o := record.Outbox{Begun: sec(at), At: sec(at), Node: "a"}
	for _, state := range states {
		o.Waiting = append(o.Waiting, record.State{At: sec(at), Node: "a", ID: l.id(), To: "c", State: state})
	}
	l.Outboxes = append(l.Outboxes, o)
}

// omit lists a's outbox without the letter, of which /v1/sent then gives a state.
func (l letter) omit(at float64, state string) {
	next := record.State{At: sec(at), Node: "a", ID: l.id(), To: "c", State: state}
	l.Outboxes = append(l.Outboxes, record.Outbox{Begun: sec(at), At: sec(at), Node: "a", Omitted: []record.State{next}})
}

func (l letter) batched(place int) letter {
	l.first().Batch, l.first().Place = 1, place
	return l
}

func (s script) ack(at float64, reads int) script {
	s.Acks = append(s.Acks, record.Ack{At: sec(at), Node: "c", Reads: reads, OK: true})
	return s
}

func (s script) busy(node string, at float64) {
	s.Oddities = append(s.Oddities, record.Oddity{Begun: sec(at), Done: sec(at), Node: node, Status: 503})
}

// wiped wipes c at 10 s. Its friend d is cut off from then until a time.
func (s script) wiped(until float64) script {
	s.cut("c", "d", 10, until)
	s.restart("c", 10, "wipe")
	return s
}

// gaveUp has that node give d up at 50 s, and open.
func (s script) gaveUp() script {
	s.wiped(199).fault(50, "give-up", "c", "d")
	s.list("c", 51, "id0")
	return s
}

// imagedAt puts a node's image of 5 s back at 10 s. Its links are cut from then until a time, if that is not 0.
func (s script) imagedAt(node string, until float64) script {
	s.fault(5, "snapshot", node, "")
	for _, friend := range s.Friends()[node] {
		if until > 0 {
			s.cut(node, friend, 10, until)
		}
	}
	s.restart(node, 10, record.Image)
	return s
}

func (s script) imaged(until float64) script { return s.imagedAt("c", until) }

// repeatedOnImage has a repeat a letter of its lost branch after a new one. Its friend e is dark until 60 s, and b until a time.
func (s script) repeatedOnImage(until float64) {
	s.Links = append(s.Links, record.Link{A: "a", B: "e", KbitS: 80})
	s.cut("a", "b", 0, until)
	s.cut("a", "e", 10, 60)
	s.fault(5, "snapshot", "a", "")
	s.restart("a", 10, record.Image)
	lost := s.send(6, 999).call(26, 202, "id0")
	s.send(25, 999).deliver(max(27, until+1))
	lost.deliver(max(27, until+1))
}

// flood has c flooded until 20 s, with 5 s of its links' time accepted.
func (s script) flood() (accepted letter) {
	s.Flood = record.Flood{From: []string{"a"}, To: "c", Until: sec(20)}
	s.offer(10, 600, 429)
	s.Letters[0].Flood = true
	accepted = s.send(10, 600)
	s.Letters[1].Size = 100_000
	return accepted
}

// parted gives c a third friend, e, and restarts c at 10 s. Its friends d and e, which may be its keepers, are cut
// off from then until a time.
func (s script) parted(until float64) script {
	s.Links = append(s.Links, record.Link{A: "c", B: "e", KbitS: 80})
	s.cut("c", "d", 10, until)
	s.cut("c", "e", 10, until)
	s.restart("c", 10)
	return s
}

// stranded cuts a and c off until 50 s. Both restart at 10 s, and b is wiped.
func (s script) stranded() script {
	s.cut("a", "b", 0, 50)
	s.cut("b", "c", 0, 50)
	s.cut("c", "d", 0, 50)
	s.restart("a", 10)
	s.restart("b", 10, "wipe")
	s.restart("c", 10)
	return s
}

// erasedAlone has a accept a letter while it is cut off, and lose its disk. The repeat at 100 s gets that id.
func (s script) erasedAlone(deadline float64, id string) letter {
	s.cut("a", "b", 0, 20)
	s.restart("a", 15, "wipe")
	l := s.send(1, deadline)
	l.first().Copies = 1
	return l.call(100, 202, id)
}

// survivor is like erasedAlone, but a's outbox has the letter at 40 s. So some friend had it after all.
func (s script) survivor(deadline float64) letter {
	s.cut("b", "c", 0, 199)
	l := s.erasedAlone(deadline, "id0")
	l.outbox(40, "pending")
	return l
}
