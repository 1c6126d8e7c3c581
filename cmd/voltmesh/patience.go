package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"time"

	"harborline.example/voltmesh/client"
)

const (
	// catchUpWait is longer than a node takes to catch up, unless it waits for a friend.
	catchUpWait = time.Minute
	retryPause  = 200 * time.Millisecond
)

// unanswered reports whether a call ended with neither a result nor a refusal.
func unanswered(err error) bool {
	_, ok := errors.AsType[*url.Error](err)
	return ok && !errors.Is(err, context.Canceled)
}

// unheard reports whether a call cannot have reached the node.
func unheard(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// patiently repeats a call while the node says that it is catching up. With outlast, it also repeats it for as long
// as the node is away, which is safe only if a repeat changes nothing.
func patiently[T any](outlast bool, call func() (T, error)) (T, error) {
	for start, told := time.Now(), false; ; time.Sleep(retryPause) {
		answer, err := call()
		refusal, refused := errors.AsType[*client.Error](err)
		unavailable := refused && refusal.StatusCode == http.StatusServiceUnavailable
		if again := unavailable && refusal.Code != "cloned" && time.Since(start) < catchUpWait || outlast && (unavailable || unanswered(err)); !again {
			return answer, err
		}
		if !told && time.Since(start) > time.Second {
			note("Waiting for the node: %v", err)
			told = true
		}
	}
}

// firstCall is like patiently, but does not wait for a node that was never there.
func firstCall[T any](outlast bool, call func() (T, error)) (T, error) {
	there := false
	answer, err := patiently(false, func() (T, error) {
		answer, err := call()
		there = there || !unheard(err)
		return answer, err
	})
	if outlast && there && unanswered(err) {
		return patiently(true, call)
	}
	return answer, err
}
