package deploy

import (
	"os/exec"
	"testing"
)

func TestPrometheusRules(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("needs promtool, from the package prometheus")
	}
	out, err := exec.Command(promtool, "test", "rules", "../../deploy/prometheus/rules_test.yml").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
