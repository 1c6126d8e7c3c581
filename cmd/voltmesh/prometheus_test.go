package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestPromtoolFindsNoFaultInTheMetrics(t *testing.T) {
	t.Parallel()
	need(t, "promtool")
	members := line(t, 2)
	members[0].awaitLink(members[1])
	text := members[0].metrics()
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(text)
	if out, err := lint.CombinedOutput(); err != nil || len(out) > 0 || !strings.Contains(text, "# TYPE voltmesh_friend_deaths_total counter\n") {
		t.Errorf("%v: %s\nin:\n%s", err, out, text)
	}
}

func TestPrometheusScrapesWithATokenUntilItIsRevoked(t *testing.T) {
	long.Test(t)
	t.Parallel()
	need(t, "curl")
	program, m, dir, web := need(t, "prometheus"), line(t, 1)[0], t.TempDir(), freeAddress()
	api, _ := m.access()
	check(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), fmt.Appendf(nil, `
global: { scrape_interval: 200ms }
scrape_configs:
  - { job_name: bearer, authorization: { credentials: %[1]q }, static_configs: [{ targets: [%[2]q] }] }
  - { job_name: basic, basic_auth: { username: prometheus, password: %[1]q }, static_configs: [{ targets: [%[2]q] }] }
`, m.do("token", "add", "prometheus", "--can", "metrics"), api), 0o600))
	prometheus := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+web)
	prometheus.Dir, prometheus.Stderr = dir, &m.log
	check(t, prometheus.Start())
	t.Cleanup(func() { prometheus.Wait() })
	eventually(t, "both jobs to have a sample", func() bool {
		return strings.Contains(curl(t, web+"/api/v1/query?query=count(voltmesh_build_info)"), `,"2"]`)
	})
	m.do("token", "revoke", "prometheus")
	eventually(t, "both jobs to be refused", func() bool { return strings.Count(curl(t, web+"/api/v1/targets"), "401 Unauthorized") == 2 })
}
