package letter

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
)

func TestTheLongestRunFitsAReportAndIsToldOnce(t *testing.T) {
	number := mark.Mark{Term: 1<<62 - 1, Place: 1 << 40, Boot: 1}
	longest, refusal := Run{MostUptime, true}, Report{Number: number, Verdict: Refused, Refusal: mark.Ticket{Mark: number}, NoFirstTry: true}
	run := longest
	first := AppendReport(nil, run.TellOnce(refusal), mark.Mark{})
	a, err := ParseAnswer(append(new(Answer).AppendHead(nil), first...))
	if err != nil || a.Run != longest || len(first) > MaxReport || run.TellOnce(refusal) != refusal {
		t.Errorf("%d bytes came back as %+v, %v", len(first), a, err)
	}
}
