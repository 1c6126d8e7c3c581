package access

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/binary"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/wire"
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

// A Moment is a time that no clock's step and no copy of a disk can repeat. Its Boot is 0 if the system names none.
type Moment struct {
	Boot   uint32 // of the system
	Uptime time.Duration
}

// After is false if that is not known.
func (m Moment) After(other Moment) bool {
	return m.Boot != 0 && m.Boot == other.Boot && m.Uptime > other.Uptime
}

// Issue returns a new ticket for a token.
func (k TicketKey) Issue(token string, now Moment) string {
	plain := binary.AppendUvarint(binary.BigEndian.AppendUint32(nil, now.Boot), uint64(now.Uptime.Milliseconds()))
	return TicketPrefix + base64.RawURLEncoding.EncodeToString(k.cipher().Seal(nil, nil, append(plain, token...), nil))
}

// A Ticket is one that has been opened.
type Ticket struct {
	Token  string
	Issued Moment
	sealed string // the same however the ticket was spelt
}

// Open fails for a text that is no ticket of this node.
func (k TicketKey) Open(text string) (_ Ticket, ok bool) {
	encoded, prefixed := strings.CutPrefix(text, TicketPrefix)
	sealed, err := base64.RawURLEncoding.DecodeString(encoded)
	if !prefixed || err != nil {
		return Ticket{}, false
	}
	plain, err := k.cipher().Open(nil, nil, sealed, nil)
	r := wire.NewReader(plain)
	issued := Moment{r.Uint32(), time.Duration(r.Uvarint()) * time.Millisecond}
	return Ticket{string(r.Rest()), issued, string(sealed)}, err == nil
}

// Pass is revoked once the ticket has been traded.
func (t Ticket) Pass() Pass { return DigestOf("ticket " + t.sealed).Pass() }

// Claimed is revoked with it. The browser has made the claim up, so that is in no history.
func (t Ticket) Claimed(claim string) Pass { return DigestOf("claim " + t.sealed + claim).Pass() }
