package folder

import (
	"errors"
	"testing"
)

func TestAFriendIsRegainedOnlyIfItsEntryFollowsEveryRemoval(t *testing.T) {
	for what, c := range map[string]struct {
		follows      int
		removedSince bool
		regained     bool
	}{
		"the backup's last removal has ended it": {1, false, false},
		"it was made after that":                 {2, false, true},
		"and after one more":                     {3, false, true},
		"it was removed after the restore":       {3, true, false},
	} {
		dir, n, _ := sample(t)
		friend := n.Friends[0]
		name := friend.Certificate.Name
		check(t, errors.Join(RemoveFriend(dir, name), NoteWithdrawal(dir, name)))
		for range 2 { // a backup of a restored folder knows as much
			b := must(NewBackup(dir))
			dir = t.TempDir()
			check(t, b.Restore(dir))
		}
		if c.removedSince {
			check(t, NoteWithdrawal(dir, name))
		}
		if regained, err := RegainFriend(dir, name, friend.Entry(n.Membership.Network, c.follows)); regained != c.regained || errors.Is(err, ErrNotRegained) == regained {
			t.Errorf("%s: %v, %v", what, regained, err)
		}
	}
}

func FuzzEntry(f *testing.F) {
	_, n, _ := sample(f)
	f.Add(n.Friends[0].Entry(n.Membership.Network, 2))
	f.Fuzz(func(t *testing.T, entry string) {
		card, _, removals, err := parseEntry(entry)
		if err != nil {
			return
		}
		friend := Friend{Certificate: card.Membership.Certificate, Notice: card.Membership.Notice, Delegation: card.Membership.Delegation, Address: card.Address}
		if again, _, follows, err := parseEntry(friend.Entry(card.Membership.Network, removals)); err != nil || again.Address != card.Address || follows != max(0, removals) {
			t.Errorf("%q is read as %v, %d, %v", entry, again, follows, err)
		}
	})
}
