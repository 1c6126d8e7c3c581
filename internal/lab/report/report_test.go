package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryPublicKeyIsWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	if err := new(Report).Save(path); err != nil {
		t.Fatal(err)
	}
	b, _ := os.ReadFile(path)
	var object map[string]any
	if err := json.Unmarshal(b, &object); err != nil {
		t.Fatal(err)
	}
	expect := func(object map[string]any, want any, keys string) {
		for key := range strings.FieldsSeq(keys) {
			if got, present := object[key]; !present || got != want {
				t.Errorf("%s is %v (present: %v), want %v", key, got, present, want)
			}
		}
	}
	expect(object, 0.0, "nodes offered accepted refused delivered failed pending unknown erased eligible")
	expect(object, nil, `p99_ms p50_ms on_time worst_town_on_time worst_10s_p99_ms resume_max_s stretch busiest_link cut_bound
		control_bytes_per_link_s overhead_bytes_per_message copies_per_message top_share false_link_deaths fields_mean fields_max
		routing_kib_mean directory_kib_mean settle_s private_mib_mean cpu_ms_per_node_s`)
	violations := object["violations"].(map[string]any)
	expect(violations, 0.0, "lost duplicated misdelivered corrupted reordered false_status over_hop_limit late_resume")
	expect(violations, nil, "overload_drops")
	for key := range violations {
		var r Report
		if err := json.Unmarshal([]byte(`{"violations":{"`+key+`":2}}`), &r); err != nil || r.Passed() || !strings.HasSuffix(r.Verdict(), "FAIL: 2 "+key+".\n") {
			t.Errorf("%s: %v\n%s", key, err, r.Verdict())
		}
	}
}

func TestVerdict(t *testing.T) {
	r := Report{Mode: "sim", Nodes: 3, Links: 2, Seconds: 60, Offered: 5, Accepted: 4, Refused: 1, Delivered: 4, SettleS: new(Never), OnTime: new(0.8), P50Ms: new(41.2), P99Ms: new(Never)}
	const want = `Network   3 simulated nodes and 2 links for 60 s, never settled
Messages  5 offered, 4 accepted, 4 delivered, 1 refused
Speed     80.00% within 2 s, median 41 ms, p99 never
PASS: no promise was broken.
`
	if got := r.Verdict(); got != want {
		t.Error(got)
	}
}
