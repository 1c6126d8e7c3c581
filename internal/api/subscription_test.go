package api

import (
	"context"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/forward"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

// pollOf polls two topics. Each letter is a notification that was sent before 1970, and a cursor lists those that were read.
// F is the node's own, so it can be shown before b is there, and R has been recovered.
func pollOf(t *testing.T, sub subscription, bulletins, inbox string, skip func(*subscription) error) (got string) {
	for i, all := range []string{bulletins, inbox} {
		sub.topics[i] = &topic{growth: func() <-chan struct{} { return nil }, read: func(after string) (list []notification, _ string, _ error) {
			for id := range strings.SplitSeq(all, "") {
				if !strings.Contains(after, id) && (i == 0 || list == nil) {
					list, after = append(list, notification{Notification: forward.Notification{ID: id, Time: -12}, own: id == "F", behind: id == "R"}), after+id
				}
			}
			return list, after, nil
		}}
	}
	if err := skip(&sub); err != nil {
		t.Fatal(err)
	}
	sub.once = true
	sub.flow(t.Context(), func(n forward.Notification) error { got += n.ID; return nil })
	return got
}

func TestAStreamSkipsNothingThatCameLateAndRepeatsNoTopic(t *testing.T) {
	given := new(bookmarks)
	lastHour := func(s *subscription) error { return s.skipUntil(time.Now().Unix() - 3600) }
	if got := pollOf(t, subscription{given: given}, "", "ac", lastHour); got != "ac" {
		t.Errorf("of mail that had waited, a poll for the last hour got %q", got)
	}
	for _, step := range []struct {
		phone                         uint64
		bulletins, inbox, since, want string
	}{
		{0, "", "abcd", "c", "bd"},
		{0, "XY", "abcd", "d", "XY"},
		{1, "XY", "abcd", "unknown", "XYabcd"},
		{0, "XY", "abcd", "Y", ""},
		{1, "XY", "abcd", "X", "Yabcd"},
		{1, "XY", "abcd", "b", "cd"},
		{1, "XY", "abcd", "d", ""},
		{0, "XY", "abcd", "unknown", "abcdXY"},
		{0, "XY", "abcd", "d", "XY"},
		{2, "XY", "abcd", "c", "XYd"},
	} {
		sub := subscription{given: given, subscriber: step.phone}
		if got := pollOf(t, sub, step.bulletins, step.inbox, func(s *subscription) error { return s.skip(step.since) }); got != step.want {
			t.Errorf("%+v: got %q", step, got)
		}
	}
}

func TestAStreamThatLostItsBookmarkSkipsNothingThatCameLate(t *testing.T) {
	for _, c := range []struct{ before, after, want string }{{"aF", "abFd", "abFd"}, {"ac", "aRcd", "aRcd"}, {"abF", "abFd", "abFd"}, {"a", "aFb", "Fb"}, {"F", "Fab", "ab"}, {"ab", "abd", "d"}, {"ac", "acRd", "Rd"}} {
		had := pollOf(t, subscription{given: new(bookmarks)}, "", c.before, func(*subscription) error { return nil })
		restarted := subscription{given: new(bookmarks)}
		if got := pollOf(t, restarted, "", c.after, func(s *subscription) error { return s.skip(had[len(had)-1:]) }); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

type twoBulletins struct{ *fake }

func (twoBulletins) Bulletins(after string) (page bulletin.Page, _ error) {
	if page.Cursor = "both"; after == "" {
		page.Bulletins = []bulletin.Bulletin{{ID: "late", Body: []byte("the dam has broken")}, {ID: "early", Body: []byte("the school is open")}}
	}
	return page, nil
}

func TestAStreamThatLostItsBookmarkSkipsNoBulletinThatCameLate(t *testing.T) {
	board := (&server{backend: twoBulletins{}}).bulletinTopic()
	both, _, _ := board.read("")
	sub := subscription{given: new(bookmarks), topics: [2]*topic{board}, once: true}
	if err := sub.skip(both[1].ID); err != nil {
		t.Fatal(err)
	}
	var got []string
	sub.flow(t.Context(), func(n forward.Notification) error { got = append(got, n.ID); return nil })
	if len(got) != 2 || got[0] != both[0].ID {
		t.Errorf("after %s, a phone gets %v", both[1].ID, got)
	}
}

// keptForAnother has one letter, which the reader with no name has acknowledged.
type keptForAnother struct{ *fake }

func (keptForAnother) InboxOf(identity.Name, string, int) ([]mail.Message, string, error) {
	return nil, "past", nil
}

func (keptForAnother) Inbox(string, int) ([]mail.Message, string, error) {
	return []mail.Message{{ID: "id", From: "a", Body: []byte("need insulin")}}, "past", nil
}

func TestAPhoneGetsMailThatIsKeptForAnotherReader(t *testing.T) {
	r := httptest.NewRequestWithContext(context.WithValue(t.Context(), deskKey{}, keptForAnother{newFake()}), "GET", "/mail/json", nil)
	r.ParseForm()
	inbox, err := new(server).mailTopic(r)
	if err != nil || inbox.advance() != nil || len(inbox.unsent) != 1 {
		t.Errorf("got %+v, %v", inbox, err)
	}
}

// losingPlace refuses the cursor "lost".
type losingPlace struct{ keptForAnother }

func (l losingPlace) InboxOf(_ identity.Name, after string, limit int) ([]mail.Message, string, error) {
	if after == "lost" {
		return nil, "", &mail.LostPlace{Cursor: "warned"}
	}
	return l.Inbox(after, limit)
}

func TestAPhoneGoesOnFromALostPlace(t *testing.T) {
	r := httptest.NewRequestWithContext(context.WithValue(t.Context(), deskKey{}, losingPlace{keptForAnother{newFake()}}), "GET", "/mail/json?reader=phone", nil)
	r.ParseForm()
	inbox, err := new(server).mailTopic(r)
	if err != nil {
		t.Fatal(err)
	}
	if list, _, err := inbox.read("lost"); len(list) != 1 {
		t.Errorf("got %+v, %v", list, err)
	}
}

// overtaken has a letter from the node itself, and at first withholds an earlier one from a neighbour.
type overtaken struct {
	*fake
	withheld bool
}

func (overtaken) Me() (client.Me, error) { return client.Me{Node: "shelter"}, nil }

func (o overtaken) Inbox(after string, _ int) ([]mail.Message, string, error) {
	for _, m := range []mail.Message{{ID: "1", From: "neighbour"}, {ID: "2", From: "shelter"}} {
		if !strings.Contains(after, m.ID) && (m.ID == "2" || !o.withheld) {
			return []mail.Message{m}, after + m.ID, nil
		}
	}
	return nil, after, nil
}

func TestALetterThatOvertookAnotherHasOneIdAndHidesNothing(t *testing.T) {
	poll := func(withheld bool, since string) (ids []string) { // each after a restart
		r := httptest.NewRequestWithContext(context.WithValue(t.Context(), deskKey{}, overtaken{newFake(), withheld}), "GET", "/mail/json", nil)
		r.ParseForm()
		inbox, err := new(server).mailTopic(r)
		sub := subscription{given: new(bookmarks), topics: [2]*topic{1: inbox}, once: true}
		if err != nil || sub.beginAt(since) != nil {
			t.Fatal(err)
		}
		sub.flow(t.Context(), func(n forward.Notification) error { ids = append(ids, n.ID); return nil })
		return ids
	}
	early, all := poll(true, "all"), poll(false, "all")
	if len(early) != 1 || len(all) != 2 || early[0] != all[1] || !slices.Contains(poll(false, early[0]), all[0]) {
		t.Errorf("a phone gets %v, then %v, and a poll for all gets %v", early, poll(false, early[0]), all)
	}
}

func TestTheIdOfALetterThatWasAheadFindsItsBookmark(t *testing.T) {
	sub := subscription{given: new(bookmarks)}
	had := pollOf(t, sub, "", "aF", func(*subscription) error { return nil })
	if got := pollOf(t, sub, "", "abFd", func(s *subscription) error { return s.skip(had[1:]) }); got != "bd" {
		t.Errorf("after %q, got %q", had, got)
	}
}

func TestATimeRepeatsNothingFromBeforeIt(t *testing.T) {
	for _, replayed := range []string{"", "a"} {
		sub := subscription{given: new(bookmarks)}
		pollOf(t, sub, "", "acd", func(s *subscription) error { return s.skip("a") })
		pollOf(t, sub, "", replayed, func(*subscription) error { return nil })
		for i := range sub.given.list {
			sub.given.list[i].at -= 7200
		}
		if got := pollOf(t, sub, "", "abcde", func(s *subscription) error { return s.skipUntil(time.Now().Unix() - 3600) }); got != "be" {
			t.Errorf("after a replay of %q, got %q", replayed, got)
		}
	}
}

func TestAStreamOutlastsATopicThatIsClosed(t *testing.T) {
	results := []error{&mail.Closed{}, nil, ErrStopping}
	sub := subscription{given: new(bookmarks)}
	sub.topics[0] = &topic{growth: func() <-chan struct{} { return nil }, read: func(string) (_ []notification, _ string, err error) {
		err, results = results[0], results[1:]
		return []notification{{Notification: forward.Notification{Event: "message"}}}, "", err
	}}
	var got string
	if sub.flow(t.Context(), func(n forward.Notification) error { got += n.Event + " "; return nil }); got != "open message " {
		t.Errorf("got %q", got)
	}
}

// slowToRead has two old letters. Two more come while it reads the first.
type slowToRead struct {
	*fake
	began time.Time
}

func (s slowToRead) Inbox(after string, _ int) ([]mail.Message, string, error) {
	defer time.Sleep(5 * time.Second)
	for i, came := range []time.Duration{-time.Hour, -time.Second, time.Second, 2 * time.Second} {
		if stay := time.Since(s.began) - came; i == len(after) && stay >= 0 {
			return []mail.Message{{ID: "abcd"[i : i+1], Body: []byte{"abcd"[i]}, Age: time.Minute + stay, Delay: time.Minute}}, after + "+", nil
		}
	}
	return nil, after, nil
}

func TestAStreamRingsForMailThatComesWhileItOpens(t *testing.T) {
	for since, want := range map[string]string{"": "cd", "none": "cd", "latest": "bcd", "9000000000": "cd"} {
		synctest.Test(t, func(t *testing.T) {
			r := httptest.NewRequestWithContext(context.WithValue(t.Context(), deskKey{}, slowToRead{newFake(), time.Now()}), "GET", "/mail/json?since="+since, nil)
			r.SetPathValue("topics", "mail")
			r.ParseForm()
			sub, err := new(server).readSubscription(r, new(bookmarks))
			if err != nil {
				t.Fatal(err)
			}
			got := ""
			sub.once = true
			sub.flow(t.Context(), func(n forward.Notification) error { got += n.Message; return nil })
			if got != want {
				t.Errorf("with since=%s, the phone rings for %q, not %q", since, got, want)
			}
		})
	}
}
