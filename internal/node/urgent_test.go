package node_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
)

func urgently(o mail.Offer) mail.Offer {
	o.Urgent = true
	return o
}

func TestUrgentMailCrossesAFloodedBridgeInOrder(t *testing.T) {
	const flooders = 20
	links := []sim.Link{cable("near", "far", 5*ms, 250), cable("far", "clinic", 5*ms, 20000)}
	for i := range flooders {
		links = append(links, cable(nth(i), "near", 5*ms, 20000))
	}
	net := settled(t, 1, links...)
	var accepted []*sim.Answer
	flood := func(d time.Duration) {
		for range d / (200 * ms) {
			for i := range flooders {
				if answer := net.Send(nth(i), offer("clinic", 800)); i == 0 {
					accepted = append(accepted, answer)
				}
			}
			net.Run(200 * ms)
		}
	}
	flood(10 * time.Second)
	// What is left of the allowance may hold a few short letters, though none of the flood's.
	ordinary := net.Send(nth(0), offer("clinic", 10))
	for cost := flow.Cost(10); ordinary.Err == nil && cost < flow.Cost(800); cost += flow.Cost(10) {
		accepted, ordinary = append(accepted, ordinary), net.Send(nth(0), offer("clinic", 10))
	}
	urgent := net.Send(nth(0), urgently(offer("clinic", 10)))
	earlier := accepted
	flood(2 * time.Second)
	if ordinary.Err == nil || urgent.Err != nil {
		t.Fatalf("the ordinary offer got %v, and the urgent one %v", ordinary.Err, urgent.Err)
	}
	var read []string
	for _, m := range net.Inbox("clinic") {
		if m.From == nth(0) {
			read = append(read, m.ID)
		}
	}
	for _, answer := range append(earlier[:len(earlier):len(earlier)], urgent) {
		if answer.Err != nil {
			continue
		}
		if len(read) == 0 || read[0] != answer.ID {
			t.Fatalf("2 s after the urgent offer, %s is not next of %v", answer.ID, read)
		}
		read = read[1:]
	}
}

func TestUrgentMailIsLimited(t *testing.T) {
	net := settled(t, 1, line(2)...)
	refusal := func(size int) *mail.Busy {
		answer := net.Send(nth(0), urgently(offer(nth(1), size)))
		busy, _ := errors.AsType[*mail.Busy](answer.Err)
		return busy
	}
	if busy := refusal(mail.MaxBody); busy != nil {
		t.Fatal(busy)
	}
	busy := refusal(mail.MaxBody)
	if busy == nil {
		t.Fatal("a second large message was accepted as urgent")
	}
	deliver(t, net, nth(0), nth(1), 5*time.Second) // ordinary mail is not refused
	if net.Run(busy.RetryAfter); refusal(mail.MaxBody) != nil {
		t.Fatalf("it is still refused after %s", busy.RetryAfter)
	}
}
