package mailbox

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/inbox"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/state"
)

// A renewal is the owner's word that somebody has a name. It does not say who, since the name may have passed on at a friend
// that is away. So its row only lends her a tray, and gives way to the rows from before the loss once those are back.

// A standing says how a name's row came by its tray.
type standing uint8

const (
	given   standing = iota // by Add
	proven                  // by a renewal, with a proof that the row in hand was the last
	guessed                 // by one with no proof, so the tray's older mail may be another's
	traced                  // by one whose token, with no proof, has a later tray than the row in hand
	standings
)

// pasts has what each standing lets a half-open node show.
var pasts = [standings]inbox.Past{given: inbox.NoPast, proven: inbox.OwnPast, guessed: inbox.VeiledPast, traced: inbox.VeiledPast}

// dormant returns those that a half-open node has in hand from before its loss, by name.
func (p People) dormant(prefix string) (all []tenancy) {
	if p.box.state != nil {
		for _, row := range p.box.state.Dormant(keyOfName(prefix)) {
			t := p.read(row)
			if t.Tray.Personal() && p.box.state.Hides(keyOfAbsent(t.Name), t.at) {
				t = t.ended()
			}
			all = append(all, t)
		}
	}
	return all
}

// lastKnown is tenancy, or else what is dormant.
func (p People) lastKnown(now time.Duration, name string) (tenancy, error) {
	if old := p.dormant(name); len(old) > 0 && old[0].Name == name {
		return old[0], nil
	}
	return p.tenancy(now, name)
}

// Dormant returns the people from before a half-open node's loss, as far as they are in hand. Any may have been removed at
// a friend that has yet to answer. So they have no mail until the node is whole, or Renew is called.
func (p People) Dormant() (people []mail.Person) {
	for _, t := range p.dormant("") {
		if t.Tray.Personal() {
			people = append(people, t.Person)
		}
	}
	return people
}

// Renew lets the holder of a name have new mail at a half-open node. It calls done once, when that has its copies.
func (p People) Renew(now time.Duration, name string, done func(error)) {
	p.RenewHolder(now, mail.Person{Name: name}, done)
}

// RenewHolder is Renew with the tray of the name's last token, or 0. That has [mail.OnLoan] unless it is proven to have had the name
// at the loss. Only a proof that agrees with the row in hand gives her any mail that was written before the loss.
func (p People) RenewHolder(now time.Duration, holder mail.Person, done func(error)) {
	p.box.wake()
	log := p.box.log
	if log.Guard.Restored() { // a volume's snapshot brings back even the birth times of its files
		holder.Tray |= mail.OnLoan
	}
	t, err := p.lastKnown(now, holder.Name)
	token := holder.Tray &^ mail.OnLoan
	later := p.isLater(now, token, t)
	if token != holder.Tray {
		holder.Tray = 0
	}
	_, awake := p.Find(now, holder.Name)
	sinceLoss := p.passedOn(now, log.InEraFor(now)) // a later letter is surely for her
	switch {
	case err != nil, !log.HalfOpen() && (!later || awake != nil || t.at.Term >= log.Era()):
		done(awake)
		return
	case !log.HalfOpen(): // she may be either of two, so she is the next holder, and their mail gets stand-in names
		t = tenancy{Person: mail.Person{Name: t.Name, Tray: p.newTray(t.Name, log.Head())}, passing: sinceLoss, left: t.left}
	case awake == nil: // a repeat waits for the copies too
	case t.Tray.Personal() && t.Tray == holder.Tray && t.standing < guessed:
		if t.standing = proven; t.since != 0 { // its reading is of the lost clock
			held, _ := log.SinceOld(now, t.since)
			t.since = readingOf(log.Clock(now) - held)
		}
	case holder.Tray.Personal() && holder.Tray != t.Tray && !p.freedSinceLoss(holder.Name):
		if t.Tray.Personal() && !slices.Contains(t.left, holder.Tray) { // the proof shows that the one in hand has left
			t = t.ended()
		}
		t = tenancy{Person: holder, passing: sinceLoss, standing: guessed, left: t.left}
	case later && !p.freedSinceLoss(holder.Name):
		t = tenancy{Person: mail.Person{Name: holder.Name, Tray: token}, passing: sinceLoss, standing: traced, left: t.left}
	case t.Tray.Personal():
		t.standing, t.passing = guessed, sinceLoss
	default:
		done(awake)
		return
	}
	p.enter(t)
	p.box.state.Commit(now, t.change(), done)
	if !log.HalfOpen() {
		p.settle(now)
	}
}

// isLater reports whether a token's tray may have got a name after its row was written, as the log knows of no such holder.
// She may also be an earlier one, of a branch that the row's writer never saw. One that an earlier loss took has a stand-in from then.
func (p People) isLater(now time.Duration, tray mail.Tray, t tenancy) bool {
	standIn, _ := p.lastKnown(now, tray.StandInName())
	return tray.Personal() && tray != t.Tray && len(t.left) < mostLeft && !slices.Contains(slices.Concat(t.left, t.joined), tray) &&
		!p.hasTombstone(tray) && p.rowsWith(t.Name, tray) == 0 && (standIn.Name == "" || standIn.at.Term >= p.box.log.Era())
}

// rowsWith counts the versions of a name's row that give it that tray.
func (p People) rowsWith(name string, tray mail.Tray) (count int) {
	if p.box.state != nil {
		for _, row := range p.box.state.Versions(keyOfName(name)) {
			if p.read(row).Tray == tray {
				count++
			}
		}
	}
	return count
}

func (p People) freedSinceLoss(name string) bool {
	_, written, _ := p.box.state.Get(keyOfName(name))
	return written
}

// newTray is as good as random, and the same at each opening.
func (p People) newTray(name string, at mark.Mark) mail.Tray {
	return mail.MaxTray - mail.Tray(p.box.log.MAC('T', at.Append([]byte(name), mark.Mark{})))%(mail.MaxTray-mail.PorterTray)
}

// holder takes the latest row of a name, and returns who has that by all its rows.
func (p People) holder(latest tenancy) tenancy {
	rows := p.box.state.Versions(keyOfName(latest.Name))
	if len(rows) < 2 {
		return latest
	}
	sorts.By(rows, func(a, b state.Row) int { return p.box.log.Key(b.At).Compare(p.box.log.Key(a.At)) })
	t := latest
	if t.standing == traced && p.rowsWith(t.Name, t.Tray) > 1 { // the token's own row is back, so their order decides
		t.standing = guessed
	}
	for _, row := range rows {
		switch earlier := p.read(row); {
		case earlier.at == latest.at:
		case t.standing == given: // version 0.7 did not mark a renewal, which may have given her a removed person's tray
			t.Successor = t.Successor || earlier.Tray != t.Tray && p.box.state.HidesOwner(t.Tray, state.Beginning)
		default:
			t = p.overrule(t, earlier)
		}
	}
	return t
}

// overrule returns who has a name by the row that a renewal followed.
func (p People) overrule(renewal, earlier tenancy) tenancy {
	tables := p.box.state
	gone := renewal.Name != renewal.Tray.StandInName() && (tables.HidesOwner(renewal.Tray, state.Beginning) || slices.Contains(earlier.left, renewal.Tray))
	superseded := slices.Contains(renewal.left, earlier.Tray) || renewal.standing == traced && earlier.Tray.Personal() && earlier.at.Term < p.box.log.Era()
	if !gone && earlier.Tray != renewal.Tray && superseded { // the friend with the later row was given up
		renewal.standing = proven
		return renewal
	}
	t := earlier
	if !earlier.Tray.Personal() || tables.HidesOwner(earlier.Tray, earlier.at) { // the name was free, so she is its next holder
		t = renewal
		if t.left, t.since, t.Successor = earlier.left, cmp.Or(t.since, time.Millisecond), true; gone {
			t.Tray = p.newTray(t.Name, t.at)
		}
		t.standing = given
	}
	switch t.joined = slices.Clone(earlier.joined); {
	case t.Tray == renewal.Tray:
		t.joined = append(t.joined, renewal.joined...)
	case gone: // any other tray may also have an earlier holder's mail
		t.joined = append(append(t.joined, renewal.joined...), renewal.Tray)
	}
	slices.Sort(t.joined)
	t.joined = slices.Compact(t.joined)
	return t
}

// heirs returns the present tray of each person who had another on loan, by that one.
func heirs(all []tenancy) map[mail.Tray]mail.Tray {
	heir := map[mail.Tray]mail.Tray{}
	for _, t := range all {
		for _, lent := range t.joined {
			heir[lent] = t.Tray
		}
	}
	return heir
}

// endLoans gives each person what she did in a tray that she had on loan.
func (p People) endLoans(now time.Duration, all []tenancy) {
	for _, t := range all {
		for _, lent := range t.joined {
			if t.Tray.Personal() && lent != t.Tray {
				p.box.state.Bequeath(now, lent, t.Tray)
			}
		}
	}
}

// OpenedBy is Find for the name and the tray of a token, or 0 for the owner's. One that was made while the node was half open follows its name.
func (p People) OpenedBy(now time.Duration, token mail.Person) (mail.Person, error) {
	holder, err := p.Find(now, token.Name)
	if tray := token.Tray &^ mail.OnLoan; err == nil && tray != 0 && tray != holder.Tray {
		if t, _ := p.tenancy(now, token.Name); tray == token.Tray || !slices.Contains(t.joined, tray) {
			return mail.Person{}, mail.ErrNoSuchPerson
		}
	}
	return holder, err
}

// Loans returns the trays that the holder of a name had on loan. See [People.WroteOnLoan].
func (p People) Loans(now time.Duration, name string) []mail.Tray {
	t, _ := p.tenancy(now, name)
	return t.joined
}

// WroteOnLoan reports whether a letter is of the person who had one of those trays on loan, and not of its first holder.
func (p People) WroteOnLoan(loans []mail.Tray, id string) bool {
	return slices.Contains(loans, letter.AuthorOf(id)) && p.box.outbox != nil && p.box.outbox.AcceptedHalfOpen(id)
}
