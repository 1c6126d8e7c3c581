package programs

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

var personNames = []string{"ana", "ben"}

// A person has two facts: who has her name, and whether the node keeps anything of her tray.
func nameFact(name string) string    { return "person " + name }
func trayFact(tray mail.Tray) string { return fmt.Sprintf("anything of %x", tray) }

// holder is the value of a name's fact.
func (p *program) holder(tray mail.Tray) string {
	if !slices.Contains(p.trays, tray) {
		return madeByTheNode
	}
	return fmt.Sprintf("%x", tray)
}

func (p *program) addPerson(n *node.Node, now time.Duration) {
	person := mail.Person{Name: draw.OneOf(p.dice, personNames...), Tray: mail.Tray(0x100 + len(p.trays))}
	for _, dormant := range n.People().Dormant() {
		if dormant.Name == person.Name {
			p.mayHave(dormant.Tray)
			done, calls := p.change(nameFact(dormant.Name), p.holder(dormant.Tray)), &p.fact(nameFact(dormant.Name)).calls
			(*calls)[len(*calls)-1].renews = true
			n.People().Renew(now, dormant.Name, done)
			return
		}
	}
	p.trays = append(p.trays, person.Tray)
	p.mayHave(person.Tray)
	n.People().Add(now, person, p.change(nameFact(person.Name), fmt.Sprintf("%x", person.Tray), mail.ErrNotAdded))
}

// mayHave notes a call that never binds the node, since an empty tray is forgotten if its name is given twice in a fork.
func (p *program) mayHave(tray mail.Tray) { p.change(trayFact(tray), there) }

func (p *program) removePerson(n *node.Node, now time.Duration) {
	who := draw.OneOf(p.dice, personNames...)
	if person, err := n.People().Find(now, who); errors.Is(err, mail.ErrNoSuchPerson) || err != nil && p.halfOpen {
		n.People().RemoveAbsent(now, who, confirmedBy(mail.ErrNoSuchPerson, p.change(nameFact(who), absent)))
	} else if err == nil {
		name, tray := p.change(nameFact(person.Name), absent), p.change(trayFact(person.Tray), absent)
		readers.Of(n).Upgrade(now)
		n.People().Remove(now, person, func(err error) { name(err); tray(err) })
	}
}

// writeToAPerson gives her a letter or a reader, which her removal must take.
func (p *program) writeToAPerson(n *node.Node, now time.Duration) {
	person, err := n.People().Find(now, draw.OneOf(p.dice, personNames...))
	if err != nil {
		return
	}
	if p.mayHave(person.Tray); p.dice.Chance(0.3) {
		readers.OfTray(n, person.Tray).Add(now, "phone", func(error) {})
	} else {
		p.writeToSelf(n, now, mail.Offer{Fields: mail.Fields{Person: person.Name}}, func(error) {})
	}
}

func (p *program) listPeople(n *node.Node, now time.Duration) {
	all, err := n.People().All(now)
	if err != nil {
		return
	}
	for _, name := range personNames {
		value := absent
		if i := slices.IndexFunc(all, func(one mail.Person) bool { return one.Name == name }); i >= 0 {
			value = p.holder(all[i].Tray)
		}
		p.see(nameFact(name), value)
	}
	for _, tray := range p.trays {
		hers, _ := readers.OfTray(n, tray).States(now)
		if len(hers) > 0 || !n.Tray(tray).Empty() || slices.ContainsFunc(all, func(one mail.Person) bool { return one.Tray == tray }) {
			p.see(trayFact(tray), there)
		}
	}
}
