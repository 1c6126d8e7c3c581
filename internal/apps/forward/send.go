package forward

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/textproto"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/inet"
)

// A try that is cut short may have been taken, and is repeated whole. So it has time for a slow server and a slow uplink.
const (
	firstPatience = time.Minute
	mostDoublings = 4 // which is past the ten minutes of RFC 5321, 4.5.3.2
	timeForAByte  = time.Second / 250
)

const dialPatience = 30 * time.Second

func dial(ctx context.Context, address string) (net.Conn, error) {
	return inet.Dial(ctx, net.Dialer{Timeout: dialPatience}, address)
}

// A destination is the server of a forward. Its methods are safe for concurrent use.
type destination struct {
	folder.Forward
	*account
	timeouts atomic.Int32 // in a row
}

func (f *destination) send(ctx context.Context, item Item) error {
	to := f.toSMTP
	if f.Webhook != nil {
		to = f.toWebhook
	} else if f.Ntfy != nil {
		to = f.toNtfy
	}
	return f.unlessDenied(item, func() error { return f.patiently(ctx, item, to) })
}

// refused reports whether a server has said that a repeat of the item will not help.
func refused(err error) bool {
	if reply, is := errors.AsType[*textproto.Error](err); is {
		return reply.Code/10 == 55
	}
	status, _ := errors.AsType[httpStatus](err)
	return status/100 == 4 && status != http.StatusUnauthorized && status != http.StatusNotFound &&
		status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}

var errSilent = errors.New("the server has not answered")

// stumbled reports whether a server is up, and has failed in a way that the item may have caused.
func stumbled(err error) bool {
	if reply, is := errors.AsType[*textproto.Error](err); is {
		return reply.Code == 451
	}
	status, _ := errors.AsType[httpStatus](err)
	return status/100 == 5 && status != http.StatusServiceUnavailable ||
		errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, errSilent)
}

func (f *destination) patiently(ctx context.Context, item Item, try func(context.Context, Item) error) error {
	patience := firstPatience<<min(f.timeouts.Load(), mostDoublings) + time.Duration(len(item.Body))*timeForAByte
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := try(ctx, item)
	if err != nil && ctx.Err() == context.DeadlineExceeded {
		f.timeouts.Add(1)
		return fmt.Errorf("%w in %s", errSilent, patience.Round(time.Second))
	}
	f.timeouts.Store(0)
	return err
}
