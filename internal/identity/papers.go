package identity

import (
	"errors"
	"fmt"

	"harborline.example/voltmesh/internal/wire"
)

// MaxAddress is the length of all addresses on a card: room for the longest host name, a colon and a port.
const MaxAddress = 253 + 1 + 5

const requestPurpose = "voltmesh request 1"

// A Request asks an authority to give a name to some keys. It is signed with those keys, and holds no secret.
type Request struct{ claim Certificate }

// NewRequest makes the request of the node that holds keys.
func NewRequest(name Name, keys Keys) Request {
	claim := Certificate{Name: name, Keys: keys.Public()}
	claim.Signature = keys.Sign(requestPurpose, claim.appendClaim(nil))
	return Request{claim}
}

// Name is the name that is asked for.
func (r Request) Name() Name { return r.claim.Name }

// Keys are the keys that ask for it.
func (r Request) Keys() PublicKeys { return r.claim.Keys }

// String is the request as one line.
func (r Request) String() string { return requestKind.format(r.claim.Append(nil)) }

// ParseRequest finds a request in text and checks its signature.
func ParseRequest(text string) (Request, error) {
	var claim Certificate
	if err := requestKind.parse(text, func(r *wire.Reader) { claim = ReadCertificate(r) }); err != nil {
		return Request{}, err
	}
	if !claim.Keys.Verify.Verify(requestPurpose, claim.appendClaim(nil), claim.Signature) {
		return Request{}, errors.New("the request was not signed by the keys that it names")
	}
	return Request{claim}, nil
}

// A Network is the nodes that one authority has enrolled. The key tells networks apart; the name is for people.
type Network struct {
	Name      Name
	Authority VerifyKey
}

// String is the network's name and the start of its key.
func (n Network) String() string { return fmt.Sprintf("%s (%x)", n.Name, n.Authority[:4]) }

// A Membership is a certificate as people hand it over: with the network that issued it.
type Membership struct {
	Network     Network
	Certificate Certificate
	Notice      Notice // if the certificate replaces another. It ends a line, so others keep their format.
	Delegation  Decree // in place of that, if a volunteer has signed it. So a card brings its friends all that they need.
}

// String is the certificate as one line.
func (m Membership) String() string {
	return certificateKind.formatAs(m.version(), m.appendNotice(m.append(nil))) + m.Notice.Date.suffix()
}

// ParseMembership finds a certificate in text and checks that the network it names has signed it.
func ParseMembership(text string) (Membership, error) {
	var m Membership
	err := certificateKind.parseAny(text, func(version byte, r *wire.Reader) {
		m.read(r)
		m.readNotice(version, r)
	})
	if err == nil && m.Notice != (Notice{}) {
		m.Notice.Date, err = dateAfter(m.String(), text)
	}
	if err != nil {
		return Membership{}, err
	}
	return m, m.verify()
}

// CanBefriend says why the other member cannot be this one's friend, or returns nil.
func (m Membership) CanBefriend(other Membership) error {
	switch {
	case other.Network.Authority != m.Network.Authority:
		return fmt.Errorf("%s belongs to the network %s, and this node to %s", other.Certificate.Name, other.Network, m.Network)
	case other.Certificate.Name == m.Certificate.Name:
		return fmt.Errorf("%s is this node's own name: give its card to the friend, and add the friend's card here", m.Certificate.Name)
	}
	return nil
}

func (m Membership) append(b []byte) []byte {
	return m.Certificate.Append(append(wire.AppendBytes(b, m.Network.Name), m.Network.Authority[:]...))
}

func (m *Membership) read(r *wire.Reader) {
	m.Network.Name = ReadName(r)
	copy(m.Network.Authority[:], r.Take(len(m.Network.Authority)))
	m.Certificate = ReadCertificate(r)
}

func (m Membership) version() byte {
	if m.Delegation != (Decree{}) {
		return decreeVersion
	}
	return lineVersion
}

func (m Membership) appendNotice(b []byte) []byte {
	if m.Delegation != (Decree{}) {
		return m.Delegation.Append(b)
	}
	if m.Notice == (Notice{}) {
		return b
	}
	return m.Notice.Append(b)
}

func (m *Membership) readNotice(version byte, r *wire.Reader) {
	if version == decreeVersion {
		m.Delegation = ReadDecree(r)
		return
	}
	if r.Len() == 0 {
		return
	}
	if m.Notice = ReadNotice(r); m.Notice.Name != m.Certificate.Name || m.Notice.Keys != m.Certificate.Keys {
		r.Fail()
	}
}

func (m Membership) verify() error {
	var signed bool
	if d, delegated := m.Delegation.Delegation(); delegated {
		signed = m.Delegation.IssuedBy(m.Network.Authority) && d.Issued(m.Certificate)
	} else {
		signed = m.Delegation == Decree{} && m.Certificate.IssuedBy(m.Network.Authority)
	}
	if !signed || m.Notice != (Notice{}) && !m.Notice.IssuedBy(m.Network.Authority) {
		return fmt.Errorf("the certificate of %s was not signed by the network %s", m.Certificate.Name, m.Network)
	}
	return nil
}

// A Card is what a node gives to a friend. The address is only a hint: the handshake proves who answers there.
type Card struct {
	Membership Membership
	Address    string // HOST:PORT or a URL, or several with spaces between; empty if the card's owner does the dialling
}

// String is the card as one line.
func (c Card) String() string {
	return cardKind.formatAs(c.Membership.version(), c.Membership.appendNotice(wire.AppendBytes(c.Membership.append(nil), c.Address))) + c.Membership.Notice.Date.suffix()
}

// ParseCard finds a card in text and checks its certificate as ParseMembership does.
func ParseCard(text string) (Card, error) {
	var c Card
	err := cardKind.parseAny(text, func(version byte, r *wire.Reader) {
		c.Membership.read(r)
		c.Address = string(r.Bytes(MaxAddress))
		c.Membership.readNotice(version, r)
	})
	if err == nil && c.Membership.Notice != (Notice{}) {
		c.Membership.Notice.Date, err = dateAfter(c.String(), text)
	}
	if err != nil {
		return Card{}, err
	}
	return c, c.Membership.verify()
}
