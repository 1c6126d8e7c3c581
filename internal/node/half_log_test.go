package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// floodedClinic has the clinic read m1 and m2, and then lose its disk while c3 is off.
func floodedClinic(t *testing.T, seed uint64) *towns {
	w := twoTowns(t, seed, 3, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1", "m2")...)
	w.reads(resumption, "m1", "m2")
	w.Kill("c3")
	w.restart("clinic", w.Wipe)
	w.opensHalf("clinic")
	return w
}

func (w *towns) opensHalf(name identity.Name) {
	w.t.Helper()
	w.within(resumption, string(name)+" to open half", w.Node(name).HalfOpen)
}

// replies has the clinic write to home, and waits until home has just those.
func (w *towns) replies(label string, all ...string) {
	w.t.Helper()
	if answer := w.try("clinic", mail.Offer{To: "home", Body: []byte(label), Deadline: time.Hour}); answer.Err != nil {
		w.t.Fatal(answer.Err)
	}
	w.within(resumption, label, func() bool { return len(w.Inbox("home")) >= len(all) })
	var got []string
	for _, m := range w.Inbox("home") {
		got = append(got, string(m.Body))
	}
	if !slices.Equal(got, all) {
		w.t.Fatalf("home has %q", got)
	}
}

func TestAReplacementWorksWhileAFriendIsDarkAndIsWholeOnceThatIsBack(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := floodedClinic(t, seed)
		w.waitsFor("clinic", "c3")
		w.replies("r1", "r1")
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.reads(resumption, "m1", "m2", "m3")
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.Start("c3")
		w.opens("clinic")
		w.replies("r2", "r1", "r2")
		w.become(resumption, "delivered", w.write(0, "m5")...)
		w.reads(resumption, labels("m", 1, 5)...)
		w.covered("clinic")
	})
}

func TestAHalfOpenNodeKeepsItsMailThroughARestartAndASecondLoss(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := floodedClinic(t, seed)
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.restart("clinic")
		w.opensHalf("clinic")
		w.reads(resumption, "m1", "m2", "m3")
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.restart("clinic", w.Wipe)
		w.opensHalf("clinic")
		w.replies("r1", "r1")
		w.Start("c3")
		w.opens("clinic")
		w.become(resumption, "delivered", w.write(0, "m5")...)
		w.reads(resumption, labels("m", 1, 5)...)
	})
}

// c3 has a Safe mark that no other friend has, so the first half-open term cannot take its place there.
func TestAHalfOpenNodeTakesOnAFriendThatComesBackWhileAnotherStaysDark(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 3, 10_000)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.reads(resumption, "m1")
		w.lose("c3", w.Wipe)
		w.covered("clinic")
		w.each(w.Kill, "c2", "c3")
		w.restart("clinic", w.Wipe)
		w.opensHalf("clinic")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.Kill("c1")
		w.Start("c3")
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.restart("clinic", w.Wipe)
		w.each(w.Start, "c1", "c2")
		w.opens("clinic")
		w.reads(resumption, "m1", "m2", "m3")
	})
}

func TestAnImageOfAHalfOpenNodeLosesNothingOfItsLaterMail(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := floodedClinic(t, seed)
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.Snapshot("clinic")
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.restart("clinic", w.RollbackImage)
		later := w.write(0, "m5")
		w.Run(resumption)
		w.Start("c3")
		w.become(resumption, "delivered", later...)
		w.reads(resumption, labels("m", 1, 5)...)
	})
}

// Each replacement meets only a friend that the other has not, and the second has a clock that is a day behind.
func TestTwoHalfOpenErasThatKnowNothingOfEachOtherAreBothKept(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 2, 10_000)
		w.Kill("c2")
		w.restart("clinic", w.Wipe)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Kill("c1")
		w.restart("clinic", w.Wipe, func(name identity.Name) { w.StepClock(name, -24*time.Hour); w.Start("c2") })
		w.opensHalf("clinic")
		w.replies("r1", "r1")
		later := w.write(0, "m2")
		w.Run(resumption)
		w.Start("c1")
		w.become(resumption, "delivered", later...)
		w.replies("r2", "r1", "r2")
		w.reads(resumption, "m1", "m2")
	})
}

func TestNewMailPassesAWaitForFormerFriends(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 2, 10_000)
		w.Kill("c2")
		w.Run(resumption)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.reads(resumption, "m1")
		w.Kill("clinic")
		w.Remove("c1", "clinic")
		w.Run(resumption)
		w.restart("c2", w.Wipe)
		w.RestoreBackup("clinic")
		w.Start("clinic")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.replies("r1", "r1")
		w.reads(resumption, "m1", "m2")
		w.waitsFor("clinic", "c1")
	})
}

func TestANodeWhoseDiskFailsTellsNoSenderOfAHalfOpenEra(t *testing.T) {
	w := twoTowns(t, 1, 3, 10_000)
	w.Kill("c3")
	w.restart("clinic", w.Wipe)
	w.Run(time.Second)
	w.SetDiskFailing("clinic", true)
	sent := w.write(0, "m1")
	w.Run(resumption)
	w.restart("clinic", func(name identity.Name) { w.SetDiskFailing(name, false); w.Start("c3") })
	w.become(resumption, "delivered", sent...)
}

func TestAFriendThatWasGivenUpKeepsNewMailIfNoOtherCan(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(8000, labels("m", 1, 40)...)...)
	w.Kill("c2")
	w.Change("clinic", "c1", func(c *radio.Conditions) { c.KbitPerS = 128 })
	w.restart("clinic", w.Wipe)
	w.Run(5 * time.Second)
	if err := w.GiveUp("clinic", "c1"); err != nil {
		t.Fatal(err)
	}
	w.opensHalf("clinic")
	w.replies("r1", "r1")
}

func TestNoOfferIsAcceptedWithoutItsRowsAsAHalfOpenLogPauses(t *testing.T) {
	w, accepted := floodedClinic(t, 1), map[int]bool{}
	w.Start("c3")
	for i := 0; !w.Node("clinic").Status().Mail.CaughtUp; i = (i + 1) % manyNotes {
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			change := state.Change{Put: []state.Put{{Key: noteKey(i), Value: []byte(now.String())}}}
			n.CommitAndSend(now, change, labelled("home", "r", 0), func(_ mail.Accepted, err error) {
				if row, _, _ := n.Row(now, noteKey(i)); err == nil && string(row.Value) != now.String() {
					t.Errorf("the offer of %s was accepted without its row", now)
				}
				accepted[i] = accepted[i] || err == nil
			})
		})
		w.Run(5 * ms)
	}
	if w.Run(resumption); !accepted[0] {
		t.Error("no offer was accepted")
	}
}

// c1 dies once it has answered, so the catch-up is left with a proposal that no friend can store.
func TestAFriendThatWasGivenUpKeepsNewMailIfItReturnsDuringAProposal(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 2, 10_000)
		w.Kill("c2")
		w.restart("clinic", w.Wipe)
		w.Run(3 * time.Second)
		w.Kill("c1")
		w.Run(resumption)
		if err := w.GiveUp("clinic", "c2"); err != nil {
			t.Fatal(err)
		}
		w.Run(resumption)
		w.Start("c2")
		w.opensHalf("clinic")
		w.replies("r1", "r1")
		w.Start("c1")
		w.opens("clinic")
		w.replies("r2", "r1", "r2")
	})
}

func TestADateThatIsSetJustBeforeANodeOpensHalfAgesNoOldLetter(t *testing.T) {
	for name, restarts := range map[string]bool{"in one boot": false, "with a restart": true} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 3, 10_000)
			w.Kill("home")
			if answer := w.try("clinic", mail.Offer{To: "home", Body: []byte("r1"), Deadline: time.Hour}); answer.Err != nil {
				t.Fatal(answer.Err)
			}
			w.Kill("c3")
			w.restart("clinic", w.Wipe)
			w.Run(3 * time.Second)
			w.StepClock("clinic", 24*time.Hour)
			w.opensHalf("clinic")
			w.deliverFrom("h1", "m1")
			if restarts {
				w.restart("clinic")
			}
			w.Start("c3")
			w.opens("clinic")
			w.Start("home")
			w.Run(resumption)
			w.replies("r2", "r1", "r2")
		})
	}
}

// Home's second replacement meets only h2, which knows nothing of the first. Its date puts it before that one.
func TestALetterOfAHalfOpenEraWhoseDateWasSetBackHasItsTrueAge(t *testing.T) {
	for name, restarts := range map[string][2]bool{"in one boot": {}, "a restart while half open": {true, false}, "a restart once whole": {false, true}} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 2, 10_000)
			w.IgnoreOutcomes("home") // a cursor would show the first
			w.each(w.Kill, "h2", "clinic")
			w.restart("home", w.Wipe)
			if err := w.GiveUp("home", "h2"); err != nil {
				t.Fatal(err)
			}
			w.opens("home")
			w.accept(labelled("c1", "first", 0))
			w.Run(5 * time.Second)
			w.Kill("h1")
			w.restart("home", w.Wipe, func(identity.Name) { w.StepClock("home", -12*time.Hour) })
			w.Start("h2")
			w.opensHalf("home")
			accepted := w.Now()
			w.accept(dueIn(labelled("clinic", "m1", 0), time.Hour))
			if w.Run(resumption); restarts[0] {
				w.restart("home")
				w.opensHalf("home")
			}
			w.Start("h1")
			w.opens("home")
			if w.Run(resumption); restarts[1] {
				w.restart("home")
			}
			w.Start("clinic")
			w.wantAge(1, accepted)
		})
	}
}

// The second replacement meets only c2, which has nothing of the first term or of the first replacement.
func TestMailFromBeforeTwoHalfOpenErasWithNoOrderHasItsTrueAge(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("c2")
	accepted := w.Now()
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.drownClinic()
	w.deliverFrom("h1", "m2")
	w.Run(2 * time.Minute)
	w.Kill("c1")
	w.restart("clinic", w.Wipe, func(identity.Name) { w.Wipe("c2"); w.Start("c2") })
	w.opensHalf("clinic")
	w.replies("r1", "r1")
	w.Start("c1")
	w.opens("clinic")
	if m := w.clinicsMail(); len(m) != 2 || (m[0].Age-(w.Now()-accepted)).Abs() > time.Second {
		t.Errorf("%v after the first was sent, the inbox has %+v", w.Now()-accepted, m)
	}
}

// Home sends m1 while it is half open itself, and is whole again before the clinic is replaced.
func TestALetterFromItsSendersHalfOpenSpellGivesWayOnceItIsCancelled(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.Run(5 * time.Second)
	w.Cut("home", "h3")
	w.Cut("c3", "h3")
	w.restart("home", w.Wipe)
	w.opensHalf("home")
	underWay := w.write(0, "m1")[0]
	for w.unread() == 0 {
		w.Run(100 * time.Microsecond)
	}
	w.each(w.Kill, "clinic", "c3")
	w.Restore("home", "h3")
	w.opens("home")
	w.Wipe("clinic")
	w.Start("clinic")
	w.opensHalf("clinic")
	w.cancels(underWay)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.become(0, "unknown", underWay)
	w.Start("c3")
	w.opens("clinic")
	w.reads(resumption, "m2")
}

func TestAPassedLetterWaitsForItsDeadlineThoughItsDestinationIsFull(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.each(w.Kill, "clinic", "h1")
	passed := w.write(0, "m1")
	w.Run(resumption)
	w.each(w.Kill, "h2", "h3")
	w.restart("home", w.Wipe)
	w.each(w.Start, "clinic", "h1")
	w.opensHalf("home")
	w.become(2*resumption, "delivered", w.write(0, labels("m", 2, 20)...)...)
	w.SetDiskFull("clinic", true)
	w.each(w.Start, "h2", "h3")
	w.opens("home")
	w.Run(resumption)
	w.become(0, "pending", passed...)
}

// The old disk has a later date than the one that was set since, and only absent friends have the note of that step.
func TestAStepBackThatAnOldDiskLacksAgesNoLetter(t *testing.T) {
	w := twoTowns(t, 1, 3, 10_000)
	w.each(w.Kill, "clinic", "h3")
	accepted := w.Now()
	w.accept(dueIn(labelled("clinic", "m1", 0), time.Hour))
	w.Run(5 * time.Second)
	w.Snapshot("home")
	w.StepClock("home", -24*time.Hour)
	w.accept(labelled("c1", "after the step", 0))
	w.Run(time.Second)
	w.each(w.Kill, "h1", "h2")
	w.restart("home", w.Rollback)
	w.Start("h3")
	w.opensHalf("home")
	w.Run(resumption)
	w.each(w.Start, "h1", "h2")
	w.opens("home")
	w.Start("clinic")
	w.wantAge(1, accepted)
}

func TestACursorIsToldOfAnOlderOutcomeThatIsForgottenAsTheNodeBecomesWhole(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.SetDiskSize("home", 512<<10)
	w.IgnoreOutcomes("home")
	cursor := ""
	follow := func() (all []mail.Outcome) {
		w.Do("home", func(n *node.Node, now time.Duration) {
			for more := true; more; {
				list, next, err := n.Outcomes(now, cursor, 100)
				if err != nil {
					t.Fatal(err)
				}
				all, cursor, more = append(all, list...), next, len(list) > 0
			}
		})
		return all
	}
	w.become(resumption, "delivered", w.write(0, "seen")...)
	follow()
	w.become(resumption, "delivered", w.write(0, "unseen")...)
	w.Run(resumption)
	w.Kill("h2")
	w.restart("home", w.Wipe)
	w.opensHalf("home")
	for range 12 {
		w.flood(100, func(int) mail.Offer { return labelled("c1", "new", 0) })
		if w.Run(5 * time.Second); len(follow()) != 100 {
			t.Fatal("the cursor has not kept up")
		}
	}
	w.Start("h2")
	w.opens("home")
	if got := follow(); len(got) != 1 || got[0] != mail.Gap {
		t.Errorf("the cursor gets %v", got)
	}
}
