package copies

import (
	"bytes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Secrets follow from the node's keys alone, so they outlive its disk.
type Secrets struct {
	cipher cipher.AEAD
	key    [chacha20poly1305.KeySize]byte // of that
	macKey identity.Seed
}

// NewSecrets returns those of a node.
func NewSecrets(keys identity.Keys) Secrets {
	key := keys.Secret("voltmesh log")
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // a seed has the size of a key
	}
	return Secrets{aead, key, keys.Secret("voltmesh marks")}
}

// MAC authenticates data for one purpose, as this node's own.
func (s *Secrets) MAC(purpose byte, data []byte) uint64 {
	return binary.BigEndian.Uint64(s.hash(purpose, data))
}

func (s *Secrets) hash(purpose byte, data []byte) []byte {
	h := hmac.New(sha256.New, s.macKey[:])
	h.Write([]byte{purpose})
	h.Write(data)
	return h.Sum(nil)
}

// Ticket returns a mark of this log in the form that others can show back.
func (s *Secrets) Ticket(m mark.Mark) mark.Ticket {
	if m.None() {
		return mark.Ticket{}
	}
	return mark.Ticket{Mark: m, MAC: uint32(s.MAC('t', m.Append(nil, mark.Mark{})))}
}

// A batch is sealed only once it is synced, and then changes only by being blanked. Until then its run can be its nonce.
func nonce(run mark.Run) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(run.Term)), run.Place)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, run.Boot), uint32(run.Last))
}

func (s *Secrets) sealBatch(run mark.Run, body []byte) *keeper.Message {
	named := run.Append(nil, mark.Mark{})
	if batch.Blanked(body) {
		return &keeper.Message{Verb: keeper.Batch, Run: run, Sealed: s.seal('b', batch.Unpadded(body), named...)}
	}
	return &keeper.Message{Verb: keeper.Batch, Run: run, Sealed: s.cipher.Seal(nil, nonce(run), body, named)}
}

// OpenBatch returns the body of a friend's copy, or its outline, if its seal is genuine.
func (s *Secrets) OpenBatch(m *keeper.Message) ([]byte, error) {
	if keeper.IsParcel(m.Run.Mark) {
		return slices.Clone(m.Sealed), nil // each of its facts has its own seal
	}
	if parts, two := bytes.CutPrefix(m.Sealed, []byte(twoParts)); two {
		return s.openParts(m.Run, parts)
	}
	named := m.Run.Append(nil, mark.Mark{})
	body, err := s.cipher.Open(nil, nonce(m.Run), s.mend(m), named)
	if err != nil {
		if r := s.open('b', m.Sealed, named...); r.Err() == nil {
			return append([]byte{0}, r.Rest()...), nil
		}
	}
	return body, err
}

// seal is for what no mark determines. The nonce comes from the contents, so equal contents seal alike.
func (s *Secrets) seal(purpose byte, plain []byte, about ...byte) []byte {
	salt := s.MAC(purpose, slices.Concat(about, plain))
	return s.cipher.Seal(binary.BigEndian.AppendUint64(nil, salt), saltNonce(purpose, salt), plain, about)
}

func saltNonce(purpose byte, salt uint64) []byte {
	return nonce(mark.Run{Mark: mark.Mark{Term: mark.Term(purpose), Place: salt}}) // no batch has boot 0
}

// open returns a reader that has failed if the seal is not genuine.
func (s *Secrets) open(purpose byte, sealed []byte, about ...byte) *wire.Reader {
	r := wire.NewReader(sealed)
	plain, err := s.cipher.Open(nil, saltNonce(purpose, r.Uint64()), r.Rest(), about)
	r = wire.NewReader(plain)
	if err != nil {
		r.Fail()
	}
	return r
}

func (s *Secrets) sealTerm(t *past.Term) *keeper.Message {
	return &keeper.Message{Verb: keeper.Term, State: keeper.State{Term: t.ID, Era: t.PublicEra()}, Sealed: s.seal('n', t.Append(nil))}
}

func (s *Secrets) openTerm(id mark.Term, sealed []byte) (past.Term, error) {
	if id == 0 {
		return past.Term{}, nil
	}
	t, err := past.ParseTerm(s.open('n', sealed).Rest())
	if err != nil || t.ID != id {
		return past.Term{}, wire.ErrMalformed
	}
	return t, nil
}
