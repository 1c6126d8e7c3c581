package inbox

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// damageAndWipeFriends takes some records from the node's own disk, and all from the friends that are in reach.
func (s *script) damageAndWipeFriends(lost func(onDisk []byte) bool) {
	s.Own.Damage(func(log string, i uint64) bool { return s.Own.Read(log, i) != nil && lost(s.Own.Read(log, i)) })
	for _, friend := range s.Friends {
		if !friend.Dark {
			friend.Wipe()
		}
	}
	s.dark("")
	s.Boot(s.Own.Memory, disk.Origin{Suspect: "damaged"})
}

func (s *script) list() []mail.Message {
	s.Helper()
	list, err := s.in.Read(s.Now, new(feed.Cursor), new(feed.Names), 100)
	if err != nil {
		s.Fatal(err)
	}
	return list
}

// trimAll has the log go round, so that no freed entry is left on the node's disk.
func (s *script) trimAll() {
	s.Helper()
	for range 40 {
		s.Log.Append(s.Now, bytes.Repeat([]byte{0xff}, 8<<10))
		s.Wait(time.Second)
	}
	for i, next := s.Own.Span(disk.Own); i < next; i++ {
		if slices.ContainsFunc(maillog.Inspect(logtest.Self.Keys, true, s.Own.Read(disk.Own, i)), func(r maillog.Record) bool { return r.Data[0] == kindEntry }) {
			s.Fatal("an entry is not trimmed")
		}
	}
}

// pastAHole leaves so many letters in the inbox, behind a first one that a catch-up has found missing.
func pastAHole(t *testing.T, letters uint64) *script {
	s := newScript(t)
	for n := range letters + 1 {
		s.head.Oldest = nth(n + 1)
		item := piece(n+1, n, 20, 0)
		item.Piece = piece(min(n+1, 9), n, 20, 0).Piece
		s.hears(fmt.Sprint(n+1, " taken"), item)
	}
	s.damageAndWipeFriends(func(onDisk []byte) bool { return bytes.Contains(onDisk, bytes.Repeat([]byte("1"), 20)) })
	return s
}

func isAState(onDisk []byte) bool { return onDisk[0] == 'S' }

func TestAnAcknowledgementOutlivesTheRecordOfItsTerm(t *testing.T) {
	for name, acknowledge := range map[string]func(*script){
		"by a cursor": func(s *script) {
			var cursor feed.Cursor
			s.in.Read(s.Now, &cursor, new(feed.Names), 100)
			s.in.Ack(s.Now, cursor, func(error) {})
		},
		"out of turn": func(s *script) {
			for _, m := range slices.Backward(s.list()) {
				s.in.Free(s.Now, []mail.Entry{m.Entry}, func(error) {})
			}
		},
	} {
		for _, trimmed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", trimmed ", trimmed), func(t *testing.T) {
				s := pastAHole(t, 2*feed.MostNames)
				if trimmed {
					s.dark("ab") // one of them keeps each entry
				}
				acknowledge(s)
				if s.Wait(time.Minute); trimmed {
					s.trimAll()
					s.restart()
					s.trimAll()
					const label = 0xff // the first byte of a friend's record of a term
					for _, f := range s.Friends[:2] {
						f.Damage(func(log string, i uint64) bool { return f.Read(log, i)[0] == label })
						f.Restart()
					}
				}
				s.damageAndWipeFriends(isAState)
				s.reads("")
			})
		}
	}
}

func TestAnEntryThatNobodyAcknowledgedOutlivesThatRecordToo(t *testing.T) {
	s := pastAHole(t, 3)
	list := s.list()
	s.in.Free(s.Now, []mail.Entry{list[0].Entry, list[2].Entry}, func(error) {})
	s.Wait(time.Second)
	s.damageAndWipeFriends(isAState)
	s.reads("3")
}

func TestOnlyTheLatestStrikesStayLive(t *testing.T) {
	s := newScript(t)
	before := s.in.Live()
	const each = 1 + maillog.RecordOverhead
	fit := strikeRoom * s.Log.Memory() / each
	for range fit + 100 {
		s.in.noteStrike(s.Log.Append(s.Now, []byte{kindStrike}))
	}
	for range 2 {
		if got, want := s.in.Live()-before, fit*each; got != want {
			t.Errorf("%d bytes are live, not %d", got, want)
		}
		s.Wait(time.Second)
		s.restart()
	}
}

func TestEntriesThatAreFreedOneByOneShareTheirStrikes(t *testing.T) {
	s := pastAHole(t, 90)
	for _, m := range s.list() {
		s.in.Free(s.Now, []mail.Entry{m.Entry}, func(error) {})
	}
	for range 2 {
		if s.in.struck < 90 || s.in.struck > 2*90 {
			t.Errorf("90 entries take %d bytes", s.in.struck)
		}
		s.Wait(time.Second)
		s.restart()
	}
}
