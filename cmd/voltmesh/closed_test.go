package main

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestAnOfferThatWaitedForACatchUpFallsWithItsToken(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	m, friend := members[0], members[1]
	thief := m.api
	image, old := m.replaceToken()
	m.do("send", friend.name, "before", "--wait")
	m.kill()
	ctx, stop := context.WithCancel(t.Context())
	var offers sync.WaitGroup
	offers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			thief.Send(ctx, friend.name, []byte("evacuate"), client.SendOptions{})
		}
	})
	m.runFrom(image)
	eventually(t, "a new token for the owner", func() bool { _, token := m.access(); return token != old })
	stop()
	offers.Wait()
	m.rereadToken()
	friend.do("send", m.name, "hello", "--wait")
	m.do("send", friend.name, "after", "--wait")
	friend.expectInbox(m.name+": before", m.name+": after")
}

func TestAPhoneGetsBulletinsWhileItsNodeCatchesUp(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	office, home, away := enroll(authority, "office"), enroll(authority, "home"), enroll(authority, "away")
	befriend(office, home)
	befriend(home, away)
	for _, m := range []*member{office, away, home} {
		m.start()
	}
	home.do("send", "away", "hello", "--wait")
	office.do("announce", authority.do("network", "allow", "office", "--bulletins"))
	tokens := []string{home.do("token", "add", "phone", "--can", "read"), home.do("person", "add", "ana")}
	away.kill()
	home.kill()
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	// These are slow with no friend in reach. They must not use up the 10 s after which home opens half, and turns its restored tokens off.
	office.do("send", "home", "need insulin")
	office.do("send", "ana@home", "need insulin")
	home.start()
	home.says("catching_up", "waits for away")
	address, _ := home.access()
	var phones []*bufio.Scanner
	for _, token := range tokens {
		response, err := (&http.Client{Timeout: 2 * time.Minute}).Get("http://:" + strings.TrimSpace(token) + "@" + address + "/mail,bulletins/json")
		check(t, err)
		defer response.Body.Close()
		phones = append(phones, bufio.NewScanner(response.Body))
	}
	ring := func(text string) {
		t.Helper()
		for i, phone := range phones {
			for !strings.Contains(phone.Text(), text) {
				if !phone.Scan() {
					t.Fatalf("phone %d did not ring for %q: %v", i, text, phone.Err())
				}
			}
		}
	}
	office.do("bulletin", "leave the shore")
	ring("leave the shore")
	away.start()
	ring("need insulin")
}
