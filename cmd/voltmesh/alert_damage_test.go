package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/long"
)

// ownSegment is the one file of a young node's log.
func (m *member) ownSegment() (path string, content []byte) {
	m.t.Helper()
	files, _ := filepath.Glob(filepath.Join(m.dir, folder.DataDir, store.DirName, disk.Own+".*"))
	if len(files) != 1 {
		m.t.Fatalf("the log is in %q", files)
	}
	content, err := os.ReadFile(files[0])
	check(m.t, err)
	return files[0], bytes.TrimRight(content, "\x00")
}

func TestAFlippedBitChangesNoAlert(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for good, bad := range map[string]string{"gate 4": "gate 5", "home-12": "home-13"} { // each differs in one bit
		t.Run(good, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			office, listed, other := enroll(authority, "office"), enroll(authority, "home-12"), enroll(authority, "home-13")
			befriend(office, listed)
			befriend(office, other)
			office.start()
			other.start()
			office.do("send", other.name, "first", "--wait")
			var names strings.Builder
			for i := range 200 {
				fmt.Fprintln(&names, fmt.Sprint("away-", i))
			}
			_, err := office.api.StartAlert(t.Context(), names.String()+listed.name, []byte("shelter at gate 4"), client.SendOptions{Urgent: true})
			check(t, err)
			office.kill()
			path, _ := office.ownSegment()
			office.edit(strings.TrimPrefix(path, office.dir), good, bad)
			listed.start()
			office.start()
			listed.awaitUnread(1)
			office.do("send", other.name, "last", "--wait")
			listed.expectInbox("[urgent] office: shelter at gate 4")
			other.expectInbox("office: first", "office: last")
		})
	}
}

// The clinic's only copy of the outcome is at a friend that it gives up. It loses the outcome, or the alert too.
func TestAnAlertThatArrivedIsNotExpiredAfterAGiveUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, keepsAlert := range map[string]bool{"the end of the log is lost": true, "the log is lost": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			clinic, north, south, shelter := enroll(authority, "clinic"), enroll(authority, "north"), enroll(authority, "south"), enroll(authority, "shelter")
			for _, friend := range []*member{north, south} {
				befriend(clinic, friend)
				befriend(shelter, friend)
			}
			for _, m := range []*member{clinic, north, south} {
				m.start()
			}
			clinic.do("send", south.name, "first", "--wait")
			south.kill()
			alert, err := clinic.api.StartAlert(t.Context(), shelter.name, []byte("evacuate"), client.SendOptions{})
			check(t, err)
			segment, before := clinic.ownSegment()
			shelter.start()
			eventually(t, "the alert to arrive", func() bool { a, _ := clinic.api.Alert(t.Context(), alert.ID); return a.Delivered == 1 })
			for _, m := range []*member{clinic, north, shelter} {
				m.kill()
			}
			if keepsAlert {
				check(t, os.Truncate(segment, int64(len(before))))
			} else {
				check(t, os.Remove(segment))
			}
			south.start()
			clinic.start()
			clinic.do("friend", "give-up", north.name, "--yes")
			eventually(t, "the clinic to open", func() bool { return clinic.status().Mail.CaughtUp })
			if !keepsAlert {
				_, err := clinic.api.Alert(t.Context(), alert.ID)
				if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "may_be_lost" {
					t.Error(err)
				}
				return
			}
			clinic.do("cancel", alert.ID) // which ends it as its deadline would
			shelter.start()
			eventually(t, "the truth", func() bool {
				a, err := clinic.api.Alert(t.Context(), alert.ID)
				if err != nil {
					return false
				} else if a.Recipients[0].Reason == client.Expired {
					t.Fatal("the shelter has it, and it is called expired")
				}
				return a.Delivered == 1 || a.Recipients[0].Reason == client.Unknown
			})
		})
	}
}
