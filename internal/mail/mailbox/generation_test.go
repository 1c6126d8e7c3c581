package mailbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

func TestKeysCanUseOnlyTheNumbersAndErasOfTheirGeneration(t *testing.T) {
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

func TestLettersInMemoryGoWithTheKeysThatSentThem(t *testing.T) {
	renewed := mark.Ticket{Mark: mark.Mark{Term: mark.FirstTerm(1), Place: 1, Boot: 1}}
	for _, closed := range []bool{false, true} {
		r := newRig(t)
		if closed {
			r.own.boot(r.own.Memory, disk.Origin{})
		} else {
			r.own.SetFree(0)
		}
		r.own.box.Receive(r.now, post.Datagram{From: "far", Payload: encodeRequest(letter.Request{Items: []letter.Item{{Number: number(1)}}})})
		r.own.notice(identity.Notice{Name: "far"})
		r.own.SetFree(1 << 30)
		if r.run(time.Minute); r.unread() != 0 {
			t.Errorf("closed %v: a revoked key's letter was taken", closed)
		}
		r.own.notice(identity.Notice{Name: "far", Generation: 1, Keys: authority.Public()})
		r.own.give(post.Datagram{From: "far", Payload: encodeRequest(letter.Request{Items: []letter.Item{{Number: renewed}}})})
		if r.run(time.Minute); r.unread() != 1 {
			t.Errorf("closed %v: %d letters were taken once the new key had sent one", closed, r.unread())
		}
	}
}
