package access

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"

	"harborline.example/voltmesh/internal/mail"
)

// A Digest stands for a token's secret. Secrets are random, so a plain hash is enough.
type Digest [sha256.Size]byte

// DigestOf returns a secret's digest.
func DigestOf(secret string) Digest { return sha256.Sum256([]byte(secret)) }

// A Pass stands for something that lets mail out of a node: a token, a forward, or a link. It is no secret.
type Pass uint64

// Pass returns that of a token, or of any text with this digest.
func (d Digest) Pass() Pass { return Pass(binary.BigEndian.Uint64(d[:])) }

// A Token is what a node knows of one.
type Token struct {
	Label  string
	Rights Rights
	Digest Digest
	Tray   mail.Tray // of the person whose name is the label, if it is hers
	// Dormant says that it opens no mail for now. See ErrDormant.
	Dormant bool
}

// A Grant is a token that is in force.
type Grant struct {
	Token
	// Life ends when the token is revoked or changed, or with the cause ErrUnread or ErrDormant.
	Life context.Context

	revoke context.CancelCauseFunc
}

// Grants are a running node's tokens. The zero value has none. It is safe for concurrent use.
type Grants struct {
	mu       sync.Mutex
	byDigest map[Digest]*Grant
}

// Find returns a secret's grant, or nil. Its timing can only tell of the digest.
func (g *Grants) Find(secret string) *Grant {
	digest := DigestOf(secret)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byDigest[digest]
}

// With returns the grant that has a pass, or nil.
func (g *Grants) With(pass Pass) *Grant {
	g.mu.Lock()
	defer g.mu.Unlock()
	for digest, grant := range g.byDigest {
		if digest.Pass() == pass {
			return grant
		}
	}
	return nil
}

// Interrupt ends the calls that a person's tokens have under way. The tokens stay.
func (g *Grants) Interrupt(person string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for digest, grant := range g.byDigest {
		if grant.Rights == Person && grant.Label == person {
			grant.revoke(nil)
			g.byDigest[digest] = newGrant(grant.Token)
		}
	}
}

func newGrant(token Token) *Grant {
	grant := &Grant{Token: token}
	grant.Life, grant.revoke = context.WithCancelCause(context.Background())
	return grant
}

// Set puts these tokens in force, and revokes all others.
func (g *Grants) Set(tokens []Token) { g.Replace(tokens, func(Token) bool { return false }) }

// ErrUnread refuses a token for the time being.
var ErrUnread = errors.New("the node cannot read its tokens just now")

// ErrDormant refuses mail to a token, a forward or a link until a half-open node is whole.
var ErrDormant error = &mail.Closed{
	Behind: true, HalfOpen: true,
	Cause: "a friend that has yet to answer may know that this token, forward or link was revoked; one that is made now works at once",
}

// Replace is Set where some of the others may only be unread. It reports whether any grant has ended.
func (g *Grants) Replace(tokens []Token, unread func(Token) bool) (ended bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	old := g.byDigest
	g.byDigest = make(map[Digest]*Grant, len(tokens))
	for _, token := range tokens {
		grant := old[token.Digest]
		if grant == nil || grant.Token != token {
			grant = newGrant(token)
		}
		g.byDigest[token.Digest] = grant
	}
	for digest, grant := range old {
		if now := g.byDigest[digest]; now == nil && unread(grant.Token) {
			grant.revoke(ErrUnread)
		} else if now != nil && now.Dormant != grant.Dormant {
			grant.revoke(ErrDormant)
		} else if now != grant {
			grant.revoke(nil)
		}
		ended = ended || grant.Life.Err() != nil
	}
	return ended
}
