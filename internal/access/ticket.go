package access

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"strings"
)

// A link goes into a browser's history, where the next user of a phone can find it. So a link holds no token, but a ticket:
// the token sealed under a key of the node, which trades it for the token only once.

// TicketPrefix tells a ticket from a token.
const TicketPrefix = "once."

// A TicketKey is a secret of one node.
type TicketKey [32]byte

func (k TicketKey) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k[:])                // which takes any 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and any AES
	return aead
}

// Issue returns a new ticket for a token.
func (k TicketKey) Issue(token string) string {
	return TicketPrefix + base64.RawURLEncoding.EncodeToString(k.cipher().Seal(nil, nil, []byte(token), nil))
}

// A Ticket is one that has been opened.
type Ticket struct {
	Token  string
	sealed string // the same however the ticket was spelt
}

// Open fails for a text that is no ticket of this node.
func (k TicketKey) Open(text string) (_ Ticket, ok bool) {
	encoded, prefixed := strings.CutPrefix(text, TicketPrefix)
	sealed, err := base64.RawURLEncoding.DecodeString(encoded)
	if !prefixed || err != nil {
		return Ticket{}, false
	}
	token, err := k.cipher().Open(nil, nil, sealed, nil)
	return Ticket{string(token), string(sealed)}, err == nil
}

func (t Ticket) pass() Pass { return DigestOf("ticket " + t.sealed).Pass() }

// Spent reports whether a ticket has been traded.
func (r *Register) Spent(t Ticket) bool { return r.Revoked(t.pass()) }

// Spend reports whether a ticket may be traded, and revokes it. A browser whose answer was lost asks again with the same claim,
// which it has made up, and which is in no history.
func (r *Register) Spend(t Ticket, claim string) (allowed bool) {
	ticket, claimed := t.pass(), DigestOf("claim "+t.sealed+claim).Pass()
	r.change(func() {
		if allowed = !r.entries[ticket].revoked() || r.entries[claimed].revoked(); allowed {
			r.entries[ticket], r.entries[claimed] = entry{1, nowhere}, entry{1, nowhere}
		}
	})
	return allowed
}
