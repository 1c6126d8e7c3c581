package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/long"
)

func TestNothingIsAnsweredWhileAConfirmedWriteMayBeWithheld(t *testing.T) {
	long.Test(t)
	t.Parallel()
	need(t, "strace")
	m := line(t, 1)[0]
	m.do("send", m.name, "before", "--wait")
	offer := func() error {
		_, err := m.api.Send(t.Context(), m.name, []byte("in doubt"), client.SendOptions{IdempotencyKey: "k"})
		return err
	}
	// The files are left as by a power cut, or a process that was killed in its sync: with the letter, and with the heads from before it.
	heads, err := os.OpenFile(m.data(store.DirName, "heads"), os.O_RDWR, 0)
	check(t, err)
	defer heads.Close()
	before, err := os.ReadFile(heads.Name())
	check(t, err)
	check(t, offer())
	m.kill()
	_, err = heads.Write(before)
	check(t, errors.Join(err, os.Remove(filepath.Join(m.dir, store.MarkFile))))

	m.start("strace", "-D", "-f", "-qq", "-o", os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EROFS")
	for range 3 {
		_, err := m.api.Send(t.Context(), m.name, []byte("never stored"), client.SendOptions{})
		_, unread := m.api.Inbox(t.Context(), "", 0)
		for _, err := range []error{err, unread} {
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("a call gave %v", err)
			}
		}
	}
	m.kill()
	m.start()
	check(t, offer())
	m.expectInbox("node-0: before", "node-0: in doubt")
}
