package copies

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestWhichAnswerEndsAStartOnASharedChannel(t *testing.T) {
	const answeredAt, soon, bound = 20 * time.Second, 20*time.Second + openAfterAnswer, longestDials + 2*openAfterBoot
	for name, c := range map[string]struct {
		highest  uint64
		stayedOn bool
		opensAt  time.Duration
	}{
		"a friend that is up to date":         {5, true, soon},
		"not one that lags":                   {4, true, bound},
		"unless that has restarted meanwhile": {4, false, soon},
	} {
		row := &batch.Row{Batches: []*batch.Batch{{Run: mark.Run{Mark: mark.Mark{Place: 1, Boot: 1}, Last: 5}}}}
		row.Places[batch.Safe] = 5
		g := &Guard{openAt: openAfterBoot, friends: &Friends{}, copier: &Copier{row: row}}
		g.roster, g.friends.listener = &g.friends.roster, g
		first := g.roster.add(0, "first")
		g.roster.add(0, "untried")
		g.friends.SetMedium(0, "first", Medium{Shared: true})
		g.friends.SetMedium(0, "untried", Medium{Shared: true, Untried: true})
		g.friends.noteAnswer(answeredAt, first, &keeper.Message{Steady: c.stayedOn, State: keeper.State{Highest: mark.Mark{Place: c.highest, Boot: 1}}})
		if at := g.opensAt(); at != c.opensAt {
			t.Errorf("%s: the log opens at %s, and not at %s", name, at, c.opensAt)
		}
	}
}

func TestAChannelThatIsBusyNowAndThenPutsARetryOffOnlyOnce(t *testing.T) {
	const longestWait = time.Minute
	fs := &Friends{}
	f := fs.roster.add(0, "friend")
	f.up, f.kbitPerS = true, 5
	f.moved(0)
	want := f.retryAt + longestWait
	for now := time.Duration(0); now < want; now += time.Second {
		fs.SetMedium(now, "friend", Medium{Shared: true, Wait: longestWait - now%(20*time.Second)})
	}
	if f.retryAt != want {
		t.Errorf("a lost copy goes again at %s, and not at %s", f.retryAt, want)
	}
}
