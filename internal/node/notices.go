package node

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A NoticeKeeper is a host that keeps the authority's notices for the next boot. Without one, they come from friends again.
type NoticeKeeper interface {
	// Noticed gives each notice that is news to this boot.
	Noticed(identity.Notice)
	// Decreed does so for each decree.
	Decreed(identity.Decree)
}

// Announce takes a notice of the authority, which then spreads to every node.
func (n *Node) Announce(now time.Duration, notice identity.Notice) error {
	err := n.relay.Announce(notice)
	n.obeyNotices(now)
	return err
}

// Announce is like [Node.Announce].
func (b *Bare) Announce(now time.Duration, notice identity.Notice) error {
	return b.n.Announce(now, notice)
}

// Proclaim is Announce for a decree.
func (n *Node) Proclaim(now time.Duration, d identity.Decree) error {
	err := n.relay.Proclaim(d)
	n.obeyNotices(now)
	return err
}

// Proclaim is like [Node.Proclaim].
func (b *Bare) Proclaim(now time.Duration, d identity.Decree) error { return b.n.Proclaim(now, d) }

// withNotices gives a node its own set of notices, and its generation.
func withNotices(self identity.Self, notices []identity.Notice, decrees []identity.Decree) (identity.Self, error) {
	self.Notices = identity.NewNotices(self.Authority)
	for _, d := range decrees {
		if _, err := self.Notices.AddDecree(d); err != nil {
			return self, err
		}
	}
	for _, notice := range notices {
		if _, err := self.Notices.Add(notice); err != nil {
			return self, err
		}
		if notice.Name == self.Certificate.Name && notice.Keys == self.Certificate.Keys {
			self.Generation = notice.Generation
		}
	}
	return self, nil
}

// obeyNotices must come between the arrival of a notice and the next datagram that is opened or sealed.
func (n *Node) obeyNotices(now time.Duration) {
	if until := n.relay.ComparingUntil; n.mail != nil && until != 0 {
		n.relay.ComparingUntil = 0
		n.mail.ExpectNotices(until)
	}
	if decrees := n.relay.NewDecrees; len(decrees) > 0 {
		n.relay.NewDecrees = nil
		n.obeyDecrees(now, decrees)
	}
	news := n.relay.News
	if len(news) == 0 {
		return
	}
	n.relay.News = nil
	friends := names(n.withCallers(n.friends))
	if slices.ContainsFunc(news, func(notice identity.Notice) bool { return slices.Contains(friends, notice.Name) }) {
		n.useFriends(now, n.friends) // first, since the post takes a friend's key from its link
	}
	moved := n.noticedMoves != n.self.Notices.Moves()
	n.noticedMoves = n.self.Notices.Moves()
	for _, notice := range news {
		n.bulletins.Noticed(now, notice.Name)
		if n.noticeKeeper != nil {
			n.noticeKeeper.Noticed(notice)
		}
		if n.post != nil && moved {
			n.post.Forget(notice.Name)
		}
		if n.mail != nil && moved {
			n.mail.Noticed(now, notice.Name)
		}
	}
}

func (n *Node) obeyDecrees(now time.Duration, news []identity.Decree) {
	for _, d := range news {
		if n.noticeKeeper != nil {
			n.noticeKeeper.Decreed(d)
		}
		if d.Kind == identity.RoleDecree && n.mail != nil {
			n.mail.Reachable(now, identity.Name(d.Subject))
		}
	}
	if notices := n.self.Notices; slices.ContainsFunc(notices.Delegations(), notices.Withdrawn) &&
		slices.ContainsFunc(news, func(d identity.Decree) bool {
			return d.Kind == identity.DelegationDecree || d.Kind == identity.WithdrawalDecree
		}) {
		n.obeyWithdrawals(now)
	}
}

// obeyWithdrawals drops the keys that are shut out, and takes back the friends that a second withdrawal keeps.
func (n *Node) obeyWithdrawals(now time.Duration) {
	if n.useFriends(now, n.friends); n.mail != nil { // first, since the post takes a friend's key from its link
		for _, name := range n.post.ForgetShutOut() {
			n.mail.Noticed(now, name)
		}
	}
}

// current leaves out the friends that are revoked or shut out, and gives the others their latest keys. A friendship is with a name.
func (n *Node) current(friends []Friend) []Friend {
	notices := n.self.Notices
	friends = slices.DeleteFunc(slices.Clone(friends), func(f Friend) bool { return notices.Revoked(f.Certificate.Name) || notices.Judge(f.Certificate) })
	for i := range friends {
		if c := &friends[i].Certificate; notices.Of(c.Name) != nil {
			*c = identity.Certificate{Name: c.Name, Keys: notices.Of(c.Name)[0].Keys} // the notice has the signature
		}
	}
	return friends
}

func (n *Node) shutOut(friends []Friend) []identity.Name {
	return names(slices.DeleteFunc(slices.Clone(friends), func(f Friend) bool { return !n.self.Notices.ShutsOut(f.Certificate) }))
}
