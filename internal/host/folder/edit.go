package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/sorts"
)

// Init makes a node's folder and returns its request. An empty address means the default.
// On a folder that already holds that node it changes nothing, and returns the same request.
func Init(dir string, name identity.Name, listen, api string) (request identity.Request, err error) {
	wantListen, err := parseListen(cmp.Or(listen, DefaultListen))
	if err != nil {
		return request, fmt.Errorf("listen: %w", err)
	}
	wantAPI, err := parseAPI(cmp.Or(api, DefaultAPI))
	if err != nil {
		return request, fmt.Errorf("api: %w", err)
	}
	if err := MakeDir(dir); err != nil {
		return request, err
	}
	err = editing(dir, func() error {
		if _, err := renewIfImaged(dir); err != nil {
			return err
		}
		var seed identity.Seed
		s, err := readSettings(dir)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			seed, err = create(dir, name, formatSettings(name, wantListen, wantAPI))
		case err != nil:
		case s.name != name:
			err = fmt.Errorf("%s already holds the node %s: give %s a folder of its own with --dir", dir, s.name, name)
		case listen != "" && wantListen != s.listen || api != "" && wantAPI != s.api:
			err = fmt.Errorf("%s already exists with other addresses: change them in %s", name, s.path)
		default:
			seed, err = readKey(filepath.Join(dir, KeyFile))
		}
		if err == nil {
			request = identity.NewRequest(name, identity.NewKeys(seed))
		}
		return err
	})
	return request, err
}

// create writes the settings last, so that an Init that is cut short can be run again.
func create(dir string, name identity.Name, settings string) (identity.Seed, error) {
	seed, err := readKey(filepath.Join(dir, KeyFile))
	if err == nil {
		if err = CheckOwner(dir, ownerFileOf(name, seed)); err == nil && awaitsUpgrade(dir) {
			err = errors.Join(spendAirtime(dir), beginRegister(dir))
		}
		if err == nil && !IsNew(dir) && !running(dir) { // like a backup's, the new settings may lack a friend
			err = Save(filepath.Join(dir, RestoredFile), restoredText)
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		if err = checkNewcomer(dir, ""); err == nil {
			err = Save(filepath.Join(dir, NeverRunFile), "")
		}
		if err == nil {
			err = MarkNeverRun(dir)
		}
	}
	if err != nil {
		return seed, err
	}
	seed, err = ensureKey(filepath.Join(dir, KeyFile))
	if _, noToken := readToken(dir); err == nil && noToken != nil {
		err = Save(filepath.Join(dir, TokenFile), NewToken()+"\n")
	}
	if err == nil && running(dir) {
		err = Save(filepath.Join(dir, settingsLostFile), restoredText)
	}
	if err == nil {
		err = Save(filepath.Join(dir, SettingsFile), settings)
	}
	return seed, err
}

// SettingsLost reports whether the running node has yet to write its friends back into new settings.
func SettingsLost(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, settingsLostFile))
	return err == nil
}

// KeepFriends does that, if it is due. A friend that has been added again stays as it is.
func KeepFriends(dir string, friends []Friend) error {
	if !SettingsLost(dir) {
		return nil
	}
	return editing(dir, func() error {
		n, s, err := load(dir)
		if err != nil {
			return err
		}
		text := strings.TrimRight(s.text, "\n") + "\n"
		for _, f := range friends {
			if s.friend(f.Certificate.Name) == nil {
				text += formatFriend(n.Membership.Network, f)
			}
		}
		if err := s.replace(text); err != nil {
			return err
		}
		return os.Remove(filepath.Join(dir, settingsLostFile))
	})
}

// Join stores the node's certificate. A node belongs to one network for good.
func Join(dir string, m identity.Membership) error {
	return join(dir, m, func(*settings) error { return nil })
}

// join calls prepare once the certificate is known to be right.
func join(dir string, m identity.Membership, prepare func(*settings) error) error {
	return editing(dir, func() error {
		s, err := readSettings(dir)
		if err != nil {
			return err
		}
		seed, err := readKey(filepath.Join(dir, KeyFile))
		if err != nil {
			return err
		}
		if err := checkOwn(m, s.name, seed); err != nil {
			return err
		}
		old, err := readMembership(dir)
		if err == nil && old.Network.Authority != m.Network.Authority {
			return fmt.Errorf("%s already belongs to the network %s, and the certificate is from %s", s.name, old.Network, m.Network)
		}
		if err == nil && m.Notice.Generation > old.Notice.Generation && holdsMail(dir) {
			return errReplacesItself(old)
		}
		if err := CheckOwner(dir, ownerFileOf(s.name, seed)); err != nil {
			return err
		}
		if err := prepare(s); err != nil {
			return err
		}
		return Save(filepath.Join(dir, CertificateFile), m.String()+"\n")
	})
}

// errReplacesItself refuses a certificate of a later generation for keys that have mail of an earlier one.
func errReplacesItself(old identity.Membership) error {
	remedy := `Read your mail, make new keys with "voltmesh init" in an empty folder, and have those enrolled with --replace`
	if old.Delegation != (identity.Decree{}) {
		remedy = `Do not announce it: give this node's card to the authority, for "voltmesh network list --import FILE --withdrawn". ` +
			"If it is announced already, do this instead. " + remedy
	}
	return fmt.Errorf("--replace has made this certificate, which is for new keys, and %s has run with these; nothing was changed. %s", old.Certificate.Name, remedy)
}

// Rates are changes to a friend's rates in kbit/s. Nil leaves a rate as it is, and 0 removes it.
type Rates struct{ Nominal, Cap *int }

// AddFriend adds the card's owner to the friend list and returns the entry. If the friend is there already, it takes
// the card's address and the rates, each only if it is given.
func AddFriend(dir string, card identity.Card, rates Rates) (Friend, error) {
	return addFriend(dir, card, rates, keepUnlessGiven, (*identity.Notices).Overrule)
}

func keepUnlessGiven(old, given string) string { return cmp.Or(given, old) }

// AddInvitedFriend is for a card that the owner has not seen. A friend gains its addresses, and keeps the old ones that fit.
func AddInvitedFriend(dir string, card identity.Card) (Friend, error) {
	return addFriend(dir, card, Rates{}, mergeAddresses, (*identity.Notices).Overrule)
}

// mergeAddresses gives room first to radios, which only the owner can put back, then to those given, then to the latest of the rest.
func mergeAddresses(old, given string) string {
	latest := strings.Fields(old)
	slices.Reverse(latest)
	radios := slices.DeleteFunc(strings.Fields(old), func(address string) bool { return !serial.IsAddress(address) })
	var fit string
	for _, address := range slices.Concat(radios, strings.Fields(given), latest) {
		if more, err := ParseFriendAddress(fit + " " + address); err == nil {
			fit = more
		}
	}
	kept, order := strings.Fields(fit), strings.Fields(old+" "+given)
	sorts.By(kept, func(a, b string) int { return slices.Index(order, a) - slices.Index(order, b) })
	return strings.Join(kept, " ")
}

func addFriend(dir string, card identity.Card, rates Rates, addresses func(old, given string) string, barred func(*identity.Notices, identity.Certificate) bool) (friend Friend, err error) {
	friend = Friend{Certificate: card.Membership.Certificate, Notice: card.Membership.Notice, Delegation: card.Membership.Delegation}
	if friend.Address, err = ParseFriendAddress(card.Address); err != nil {
		return friend, err
	}
	err = editing(dir, func() error {
		n, s, err := load(dir)
		if err != nil {
			return err
		}
		if err := n.Membership.CanBefriend(card.Membership); err != nil {
			return err
		}
		withCard := n
		withCard.Friends = append(slices.Clip(n.Friends), friend)
		if notices, _ := withCard.Notices(dir); notices.ShutsOut(friend.Certificate) {
			return fmt.Errorf("the volunteer who enrolled %s has been withdrawn, and had not listed it: its owner must give that card to the authority", friend.Certificate.Name)
		} else if barred(notices, friend.Certificate) {
			return fmt.Errorf("the keys on this card have lost the name %s: ask for the card of its new node", friend.Certificate.Name)
		}
		text := s.text
		if old := s.friend(friend.Certificate.Name); old != nil {
			friend.Address, friend.KbitPerS, friend.CapKbitPerS = addresses(old.address, friend.Address), old.kbitPerS, old.capKbitPerS
			text = s.without(old)
		} else if len(s.friends) == node.MaxFriends {
			return fmt.Errorf("a node can have at most %d friends: remove one first", node.MaxFriends)
		}
		friend.KbitPerS, friend.CapKbitPerS = *cmp.Or(rates.Nominal, &friend.KbitPerS), *cmp.Or(rates.Cap, &friend.CapKbitPerS)
		if err := cmp.Or(checkRate(friend.KbitPerS), checkCap(friend.CapKbitPerS)); err != nil {
			return err
		}
		return s.replace(strings.TrimRight(text, "\n") + "\n" + formatFriend(n.Membership.Network, friend))
	})
	return friend, err
}

// ErrNoFriend refuses to remove a name that is not on the list.
var ErrNoFriend = errors.New("not a friend")

// RemoveFriend takes a name off the friend list.
func RemoveFriend(dir string, name identity.Name) error {
	return editing(dir, func() error {
		s, err := readSettings(dir)
		if err != nil {
			return err
		}
		old := s.friend(name)
		if old == nil {
			return fmt.Errorf("%s is %w of %s", name, ErrNoFriend, s.name)
		}
		if err := noteRemoval(dir, name); err != nil {
			return err
		}
		return s.replace(s.without(old))
	})
}

// without is the text less a friend's table and the empty line above it.
func (s *settings) without(f *friendEntry) string {
	lines := strings.SplitAfter(s.text, "\n")
	first := f.table.firstLine - 1
	if lines[first-1] == "\n" { // the required settings come first, so there is a line above
		first--
	}
	return strings.Join(slices.Delete(lines, first, f.table.lastLine), "")
}

// replace saves new text, but never text that the node could not start with.
func (s *settings) replace(text string) error {
	if _, err := parseSettings(s.path, text); err != nil {
		return fmt.Errorf("the change was not saved, because it would give: %w", err)
	}
	return Save(s.path, text)
}
