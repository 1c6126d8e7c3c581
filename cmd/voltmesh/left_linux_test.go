package main

import "testing"

func TestThePageHasAMessageBeforeAProgramFreesIt(t *testing.T) {
	need(t, "strace")
	t.Parallel()
	home, ctx := line(t, 2)[0], t.Context()
	check(t, home.api.KeepConversations(ctx, true))
	heal := home.failCalls("write", "delay_enter=600s", "conversations.jsonl")
	home.do("send", home.name, "water")
	home.do("send", home.name, "insulin")
	eventually(t, "both", func() bool { return home.status().Mail.Unread == 2 })
	check(t, home.api.Ack(ctx, holdsJust(t, home.api, "water", "insulin").Cursor))
	if kept := home.status().Mail.Unread; kept != 2 {
		t.Errorf("the inbox keeps %d of the 2 that the page lacks", kept)
	}
	heal()
	eventually(t, "them to be freed", func() bool { return home.status().Mail.Unread == 0 })
	if page, err := home.api.Conversations(ctx, "", 0); err != nil || len(page.Entries) != 2 || string(page.Entries[1].Body) != "insulin" {
		t.Errorf("the page has %+v: %v", page, err)
	}
}
