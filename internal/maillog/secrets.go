package maillog

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/keeper"
	"harborline.example/voltmesh/internal/mark"
	"harborline.example/voltmesh/internal/wire"
)

// secrets follow from the node's keys alone, so they outlive its disk.
type secrets struct {
	cipher cipher.AEAD
	macKey identity.Seed
}

func newSecrets(keys identity.Keys) secrets {
	key := keys.Secret("voltmesh log")
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // a seed has the size of a key
	}
	return secrets{aead, keys.Secret("voltmesh marks")}
}

// MAC authenticates data for one purpose, as this node's own.
func (s *secrets) MAC(purpose byte, data []byte) uint64 {
	h := hmac.New(sha256.New, s.macKey[:])
	h.Write([]byte{purpose})
	h.Write(data)
	return binary.BigEndian.Uint64(h.Sum(nil))
}

// Ticket returns a mark of this log in the form that others can show back.
func (s *secrets) Ticket(m mark.Mark) mark.Ticket {
	if m.None() {
		return mark.Ticket{}
	}
	return mark.Ticket{Mark: m, MAC: uint32(s.MAC('t', m.Append(nil, mark.Mark{})))}
}

// A batch is sealed only once it is synced, and then never changes. So its run can be its nonce.
func nonce(run mark.Run) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(run.Term)), run.Place)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, run.Boot), uint32(run.Last))
}

func (s *secrets) sealBatch(run mark.Run, body []byte) *keeper.Message {
	return &keeper.Message{Verb: keeper.Batch, Run: run, Sealed: s.cipher.Seal(nil, nonce(run), body, run.Append(nil, mark.Mark{}))}
}

func (s *secrets) openBatch(m *keeper.Message) ([]byte, error) {
	if keeper.IsParcel(m.Run.Mark) {
		return slices.Clone(m.Sealed), nil // each of its facts has its own seal
	}
	return s.cipher.Open(nil, nonce(m.Run), m.Sealed, m.Run.Append(nil, mark.Mark{}))
}

// A term's nonce comes from its contents, as two tries at one catch-up may draw the same id.
func (s *secrets) sealTerm(t *term) *keeper.Message {
	plain := t.append(nil)
	salt := s.MAC('n', plain)
	sealed := s.cipher.Seal(binary.BigEndian.AppendUint64(nil, salt), termNonce(t.id, salt), plain, nil)
	return &keeper.Message{Verb: keeper.Term, State: keeper.State{Term: t.id}, Sealed: sealed}
}

func termNonce(id mark.Term, salt uint64) []byte {
	return nonce(mark.Run{Mark: mark.Mark{Term: id, Place: salt}}) // no batch has boot 0
}

func (s *secrets) openTerm(id mark.Term, sealed []byte) (term, error) {
	if id == 0 {
		return term{}, nil
	}
	r := wire.NewReader(sealed)
	plain, err := s.cipher.Open(nil, termNonce(id, r.Uint64()), r.Rest(), nil)
	if err != nil {
		return term{}, err
	}
	r = wire.NewReader(plain)
	return readTerm(r), r.Close()
}
