package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/textproto"
	"sync"
	"time"
)

// Servers ban an address that keeps failing to log in, commonly at five failures in ten minutes, and that shuts out the whole house.
// These pauses allow three in any ten minutes.
const (
	firstDenialPause = 30 * time.Second
	denialGrowth     = 4
	lastDenialPause  = 15 * time.Minute
)

// everyItem stands for an item's id in a denial that no other item would escape.
const everyItem = ""

// An account is a server and the credentials for it. Forwards that have the same one share it, since the server counts their
// failures together. Its methods are safe for concurrent use.
type account struct {
	loggingIn sync.Mutex

	mu      sync.Mutex
	denials map[string]denial // by the item's id
}

// A denial is a server's word that the credentials will not do.
type denial struct {
	cause error
	at    time.Time
	pause time.Duration
}

func (d denial) Unwrap() error { return d.cause }

func (d denial) Error() string {
	return fmt.Sprintf("%v; check its password or token, and restart the node, which otherwise waits %s between tries to avoid a ban", d.cause, d.pause)
}

// denied reports whether an error is a denial, and of what. A server may forbid one item and take the next.
func denied(err error, item Item) (id string, _ bool) {
	if reply, is := errors.AsType[*textproto.Error](err); is {
		return everyItem, reply.Code/10 == 53
	}
	status, _ := errors.AsType[httpStatus](err)
	if status == http.StatusForbidden {
		return item.ID, true
	}
	return everyItem, status == http.StatusUnauthorized
}

// unlessDenied makes a try, or repeats the denial whose pause still lasts.
func (a *account) unlessDenied(item Item, try func() error) error {
	if err := cmp.Or(a.pausing(everyItem), a.pausing(item.ID)); err != nil {
		return err
	}
	err := try()
	if _, noted := errors.AsType[denial](err); noted {
		return err
	} else if id, is := denied(err, item); is {
		return a.deny(id, err)
	} else if err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.denials, everyItem)
		delete(a.denials, item.ID)
	}
	return err
}

// logIn lets one connection at a time give the password, so that tries which begin together fail only once.
func (a *account) logIn(ctx context.Context, auth func() error) error {
	a.loggingIn.Lock()
	defer a.loggingIn.Unlock()
	if err := cmp.Or(ctx.Err(), a.pausing(everyItem)); err != nil {
		return err
	}
	err := auth()
	if reply, is := errors.AsType[*textproto.Error](err); is && reply.Code/100 == 5 {
		return a.deny(everyItem, err)
	}
	return err
}

func (a *account) pausing(id string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if d, is := a.denials[id]; is && time.Since(d.at) < d.pause {
		return d
	}
	return nil
}

func (a *account) deny(id string, cause error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.denials == nil {
		a.denials = map[string]denial{}
	}
	maps.DeleteFunc(a.denials, func(_ string, old denial) bool { return time.Since(old.at) > 2*lastDenialPause }) // such as a skipped message's
	a.denials[id] = denial{cause, time.Now(), min(max(firstDenialPause, denialGrowth*a.denials[id].pause), lastDenialPause)}
	return a.denials[id]
}
