package lists

import (
	"encoding/csv"
	"io"
	"iter"
	"strings"

	"harborline.example/voltmesh/client"
)

// ParseChoices reads a question's, such as "Safe, Need help".
func ParseChoices(text string) (choices []string) {
	for choice := range strings.SplitSeq(text, ",") {
		choices = append(choices, strings.TrimSpace(choice))
	}
	return choices
}

// NotReached is the Standing of a name that is not known to have the question.
const NotReached = "not reached"

// Standing says whether a name has answered a roll call.
func Standing(r client.Recipient) string {
	switch {
	case r.WroteSince && r.Answer != "":
		return "wrote since"
	case r.WroteSince:
		return "wrote without choosing"
	case r.Answer != "":
		return "answered"
	case r.Reached || r.State == client.Delivered: // a plain alert has only the state
		return "not answered"
	}
	return NotReached
}

// WriteTally writes an alert's recipients as CSV, which ParseList reads. A name that may need help has no answer
// there, so that no filter or count in a spreadsheet takes it for safe.
func WriteTally(w io.Writer, ask []string, recipients iter.Seq[client.Recipient]) error {
	table := csv.NewWriter(w)
	table.Write([]string{"node", "answer", "standing", "state", "reason"}) // it keeps its first error
	for r := range recipients {
		answer, standing := r.Answer, Standing(r)
		if (client.Alert{Ask: ask}).InDoubt(r) {
			answer, standing = "", strings.TrimSpace("may need help: "+standing+" "+answer)
		}
		if table.Write([]string{AsText(r.To), AsText(answer), standing, string(r.State), string(r.Reason)}) != nil {
			break
		}
	}
	table.Flush()
	return table.Error()
}
