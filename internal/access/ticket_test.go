package access

import (
	"strings"
	"testing"
	"time"
)

func TestATicketOpensOnlyAtItsNodeAndSaysWhenItWasIssued(t *testing.T) {
	key, start := TicketKey{1}, Moment{7, time.Second}
	text := key.Issue("her-token", Moment{7, time.Minute})
	ticket, ok := key.Open(text)
	if _, elsewhere := (TicketKey{2}).Open(text); !ok || ticket.Token != "her-token" || elsewhere || strings.Contains(text, "her-token") {
		t.Fatalf("%s opens as %+v, and at another node: %t", text, ticket, elsewhere)
	}
	if at := ticket.Issued; !at.After(start) || at.After(Moment{7, time.Hour}) || at.After(Moment{8, 0}) || (Moment{0, time.Hour}).After(Moment{}) {
		t.Errorf("it was issued at %v", at)
	}
}

func FuzzTicket(f *testing.F) {
	key := TicketKey{1}
	f.Add(key.Issue("her-token", Moment{}))
	f.Add(TicketPrefix)
	f.Fuzz(func(t *testing.T, text string) {
		if ticket, ok := key.Open(text); ok && ticket.Token != "her-token" {
			t.Errorf("%q opens as %q", text, ticket.Token)
		}
	})
}
