package mailbox

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestKeysCanUseOnlyTheNumbersAndErasOfTheirGeneration(t *testing.T) {
	authority := identity.NewKeys(identity.Seed{1})
	b := &Box{self: identity.Self{Notices: identity.NewNotices(authority.Public().Verify)}}
	b.self.Notices.Add(identity.IssueNotice(authority, "a", 1, authority.Public()))
	own := mark.FirstTerm(1)
	for term, current := range map[mark.Term]bool{0: false, own - 1: false, own: true, 2*own - 1: true, 2 * own: false} {
		request := letter.Request{Items: []letter.Item{{Number: mark.Ticket{Mark: mark.Mark{Term: term}}}}}
		if b.requestIsCurrent("a", &request) != current || b.answerIsCurrent("a", &letter.Answer{Era: term}) != current {
			t.Errorf("the term %x should be current: %v", term, current)
		}
	}
	if b.requestIsCurrent("a", &letter.Request{Oldest: mark.Mark{Term: 2 * own}}) {
		t.Error("keys can have the numbers of the next generation forgotten")
	}
}
