package export

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/logbook"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

// fill has each message in two sources, in no order of their dates.
func fill(t *Table) error {
	const count = 100
	t.MostUndated = 5
	for _, text := range []string{"a text", ""} {
		for n := range count {
			t.Add(&logbook.Line{ID: fmt.Sprint("id-", n), With: "clinic", Date: 2e9 + int64(n*37%20), Kind: logbook.Kind(n % 2)}, text, n%10 == 0)
		}
	}
	for n := range count + 10 {
		if n%2 == 1 || n >= count {
			t.AddOutcome(&mail.Outcome{ID: fmt.Sprint("id-", n), To: "clinic", State: mail.Delivered}, func() bool { return false })
		}
	}
	return nil
}

func written(memory int64, fill func(*Table) error) (string, error) {
	var text strings.Builder
	t, err := New("home", memory, fill)
	if err == nil {
		err = t.Write(&text, true)
	}
	return text.String(), err
}

func TestATableIsTheSameInAnyMemory(t *testing.T) {
	whole, err := written(0, fill)
	if rows := strings.Split(whole, "\n"); err != nil || len(rows) != 1+1+5+90+1 || !strings.Contains(rows[1], ",gap,") {
		t.Fatal(err, whole)
	}
	for _, rows := range []int{1, 7, 64} {
		got, err := written(int64(rows*rowMemory), func(table *Table) error {
			defer func() {
				if len(table.rows) > rows {
					t.Errorf("it holds %d rows", len(table.rows))
				}
			}()
			return fill(table)
		})
		if got != whole || err != nil {
			t.Errorf("in parts of %d: %v\n%s", rows, err, got)
		}
	}
}

func TestAPartThatCannotBeReadFailsTheTable(t *testing.T) {
	readings := 0
	_, err := written(10*rowMemory, func(table *Table) error {
		if readings++; readings > 3 {
			return mail.ErrCatchingUp
		}
		return fill(table)
	})
	if !errors.Is(err, mail.ErrCatchingUp) {
		t.Error(err)
	}
}

func TestAPartReadsOnlyThePagesThatHaveItsMessages(t *testing.T) {
	const count = 100
	table := func(memory int64) (text string, reads int) {
		var pages Pages
		text, err := written(memory, func(table *Table) error {
			for cursor := ""; len(cursor) <= count; cursor += "." {
				cursor, reads = pages.Skip(table, cursor), reads+1
				n := len(cursor)
				pages.Add(table, cursor, cursor+".", n < count, func() {
					table.AddEntry(&client.Entry{Kind: client.EntrySent, ID: fmt.Sprint(n), With: "clinic", At: time.Unix(2e9+int64(n), 0), Body: []byte("text")})
					table.AddEntry(&client.Entry{Kind: client.EntryOutcome, ID: fmt.Sprint(n - 15), State: client.Delivered})
				})
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return text, reads
	}
	whole, _ := table(0)
	if got, reads := table(10 * rowMemory); got != whole || reads > 4*count || strings.Count(got, "delivered") != count-14 {
		t.Errorf("it read %d pages:\n%s", reads, got)
	}
}

func TestRowsOfOneSecondKeepTheOrderOfTheirConversationsWithNoLog(t *testing.T) {
	const date = 2e9
	for _, memory := range []int64{0, 2 * rowMemory} {
		text, err := written(memory, func(table *Table) error {
			for place, id := range []string{"b", "e"} { // are still in the inbox
				table.Add(&logbook.Line{ID: id, With: "clinic", Date: date, Kind: logbook.Received, Born: mark.Mark{Place: uint64(place + 1)}}, "", false)
			}
			for _, id := range strings.Split("abcdef", "") {
				table.AddEntry(&client.Entry{Kind: client.EntryReceived, ID: id, With: "clinic", At: time.Unix(date, 0)})
			}
			return nil
		})
		got := ""
		for _, row := range strings.Fields(text)[1:] {
			got += strings.Split(row, ",")[5]
		}
		if got != "abcdef" || err != nil {
			t.Errorf("in %d bytes, the order is %s: %v", memory, got, err)
		}
	}
}
