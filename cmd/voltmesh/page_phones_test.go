package main

import (
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestSharedPhonesAndQuestionsInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, topic := range []string{"sharing", "questions"} {
		t.Run(topic, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			clinic, home := enroll(authority, "clinic"), enroll(authority, "home")
			befriend(clinic, home)
			browse(t, topic+".test.js", map[string]*member{"clinic": clinic, "home": home})
		})
	}
}
