package monitoring_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

var metricNamePattern = regexp.MustCompile(`kivo_[a-z0-9_]+`)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func runPromtool(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.Command(devtest.RequireTool(t, "promtool"), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAlertRules(t *testing.T) {
	tests := string(readFile(t, "alerts_test.yaml"))
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(readFile(t, "alerts.yaml"), -1) {
		assert.Contains(t, tests, `alertname="`+string(match[1])+`"`)
	}
	runPromtool(t, "check", "rules", "alerts.yaml")
	runPromtool(t, "test", "rules", "alerts_test.yaml")
}

func TestDashboardQueriesAreValid(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(readFile(t, "dashboard.json"), &dashboard))
	variables := strings.NewReplacer("$__rate_interval", "1m", "$__range", "1h")
	var rules []map[string]string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, map[string]string{"record": "query", "expr": variables.Replace(target.Expr)})
		}
	}
	require.NotEmpty(t, rules)
	content, err := yaml.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	runPromtool(t, "check", "rules", "--lint=none", path)
}

func TestEveryNamedMetricIsExported(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "2")
	exported := map[string]bool{}
	for _, member := range []devcluster.Member{cluster.Nodes[0], cluster.Mounts[0]} {
		for _, path := range []string{"/healthz", "/readyz", "/debug/pprof/goroutine"} {
			fetch(t, member, path)
		}
		for line := range strings.Lines(fetch(t, member, "/metrics")) {
			if strings.HasPrefix(line, "kivo_") {
				exported[metricNamePattern.FindString(line)] = true
			}
		}
	}
	for _, path := range []string{"alerts.yaml", "dashboard.json"} {
		for _, name := range metricNamePattern.FindAllString(string(readFile(t, path)), -1) {
			assert.True(t, exported[name], "%s names %s, which no process exports", path, name)
		}
	}
}

func fetch(t *testing.T, member devcluster.Member, path string) string {
	t.Helper()
	response, err := http.Get("http://" + member.HTTPAddress + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s of %s: %s", path, member.Name, body)
	return string(body)
}
