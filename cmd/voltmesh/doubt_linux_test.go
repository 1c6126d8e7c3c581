package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/store"
)

func TestNoOfferIsCalledRefusedWhileAWriteIsInDoubt(t *testing.T) {
	t.Parallel()
	need(t, "strace")
	m := line(t, 1)[0]
	m.do("send", m.name, "before", "--wait")
	offer := func() error {
		_, err := m.api.Send(t.Context(), m.name, []byte("in doubt"), client.SendOptions{IdempotencyKey: "k"})
		return err
	}
	// The files are left as by a process that was killed in its sync: with the letter, and with the heads from before it.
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
		if err == nil || !strings.Contains(err.Error(), mail.ErrInDoubt.Error()) {
			t.Fatalf("an offer gave %v", err)
		}
	}
	m.kill()
	m.start()
	check(t, offer())
	m.expectInbox("node-0: before", "node-0: in doubt")
}
