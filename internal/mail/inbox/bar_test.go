package inbox

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/letter"
)

func keyed(item letter.Item) letter.Item {
	item.Tag = letter.Tag{1}
	return item
}

func barUpTo(n uint64) letter.Item {
	item := keyed(ask(letter.Query, n))
	item.Bar = true
	return item
}

func TestABarStopsEarlierLettersWithItsIDAndNoLaterOne(t *testing.T) {
	s := newScript(t)
	s.hears("5 stopped, 5 refused", barUpTo(5))
	s.restart()
	s.hears("", keyed(take(2, 0)))
	s.reads("")
	s.hears("7 taken", keyed(take(7, 0)))
	s.hears("2 taken", keyed(take(2, 0)))
	s.reads("7")
}

func TestABarStopsALetterThatIsHeldInMemory(t *testing.T) {
	s := newScript(t)
	s.hears("", keyed(take(2, 1)))
	s.hears("5 stopped, 5 refused", barUpTo(5))
	s.hears("1 taken", take(1, 0))
	s.reads("1")
}

func TestABarIsNotGivenForALetterThatWasTaken(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", keyed(take(1, 0)))
	s.head.Oldest = nth(8)
	s.hears("8 taken", take(8, 1))
	s.hears("5 taken", barUpTo(5))
}

func TestABarIsGivenBelowTheSettledNumber(t *testing.T) {
	s := newScript(t)
	s.head.Oldest = nth(8)
	s.hears("8 taken", take(8, 0))
	s.hears("5 stopped, 5 refused", barUpTo(5))
}

func TestEachBarWaitsForEveryFriend(t *testing.T) {
	s := newScript(t)
	s.hears("5 stopped, 5 refused", barUpTo(5))
	s.dark("c")
	s.hears("9 stopped", barUpTo(9))
	s.hears("5 refused", barUpTo(5))
}

// Its sender has found it again, and would otherwise send it until its deadline.
func TestABarredLetterThatIsAskedAboutIsRefused(t *testing.T) {
	s := newScript(t)
	s.hears("5 stopped, 5 refused", barUpTo(5))
	s.hears("2 stopped, 2 refused", keyed(ask(letter.Query, 2)))
	s.hears("7 refused", keyed(take(7, 0)))
}

// A sender that polls twice has a higher bar the second time, and a question of the first poll may come after that.
func TestALatePeekBelowABarRefusesNoLetter(t *testing.T) {
	s, peek := newScript(t), keyed(ask(letter.Query, 3))
	peek.Peek = true
	s.hears("5 stopped, 5 refused", barUpTo(5))
	s.hears("3 missing", peek)
	s.hears("7 taken", keyed(take(7, 0)))
}
