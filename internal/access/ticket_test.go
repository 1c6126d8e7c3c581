package access

import (
	"strings"
	"testing"
)

func TestATicketIsSpentOnceAlsoAfterARestartOrALostFolder(t *testing.T) {
	key := TicketKey{1}
	text := key.Issue("her-token")
	ticket, ok := key.Open(text)
	if _, elsewhere := (TicketKey{2}).Open(text); !ok || ticket.Token != "her-token" || elsewhere || strings.Contains(text, "her-token") {
		t.Fatalf("%s opens as %+v, and at another node: %t", text, ticket, elsewhere)
	}
	var first, restarted, restored Register
	if !first.Spend(ticket, "hers") {
		t.Fatal("a new ticket is refused")
	}
	restarted.Load(first.Text())
	restored.Learn(first.Missing(nil))
	respelt, _ := key.Open(text[:10] + "\n" + text[10:])
	another, _ := key.Open(key.Issue("her-token"))
	for i, r := range []*Register{&first, &restarted, &restored} {
		if r.Spend(ticket, "his") || r.Spend(respelt, "his") || !r.Spend(ticket, "hers") || !r.Spend(another, "his") {
			t.Errorf("register %d has %s", i, r.Text())
		}
	}
}

func FuzzTicket(f *testing.F) {
	key := TicketKey{1}
	f.Add(key.Issue("her-token"))
	f.Add(TicketPrefix)
	f.Fuzz(func(t *testing.T, text string) {
		if ticket, ok := key.Open(text); ok && ticket.Token != "her-token" {
			t.Errorf("%q opens as %q", text, ticket.Token)
		}
	})
}
