package contract

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// awaitZoneRisk waits until status gives that reason, or none.
func (f *fleet) awaitZoneRisk(want string) {
	f.t.Helper()
	harness.Eventually(f.t, "the risk is "+cmp.Or(want, "none"), func() error {
		status, err := f.admin.Status(f.t.Context())
		if err != nil || !strings.Contains(status.ZoneRisk, want) || want == "" && status.ZoneRisk != "" {
			return fmt.Errorf("%q, %v", status.ZoneRisk, err)
		}
		return nil
	})
}

func TestARunningClusterIsGivenZonesAndAHostJoinsOne(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	f := foundFleet(t)
	f.send()
	hosts := f.host(1) + "," + f.host(2) + "," + f.host(3)
	f.run(1, "zones", "--hosts", hosts, "--zones", "x,y")
	f.run(1, "zones", "--hosts", f.host(1), "--zones", "x")
	f.run(0, "zones", "--hosts", hosts, "--zones", "x,x,y")
	f.awaitZoneRisk("would not be survived")

	front := f.host(4) + ":7400"
	join := []string{"host", "--host", f.host(4), "--dir", f.dir, "--join", "log,blob,ingest,query,compactor,retention"}
	f.run(1, join...)
	harness.Background(t, filepath.Join(f.dir, "logs", "joiner.log"), append(join, "--cluster", f.path(), "--zone", "z", "--listen", front)...)
	f.awaitZoneRisk("")
	f.send()
	f.checkTotals()

	harness.Eventually(t, "bytes between zones are counted", func() error {
		reply, err := http.Get("http://" + front + "/metrics")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		for _, line := range []string{`shardlog_cross_zone_bytes_total\{.*"log"\} [1-9]`, `shardlog_front_cross_zone_bytes_total \d`} {
			if !regexp.MustCompile(line).Match(text) {
				return fmt.Errorf("nothing matches %s: %v", line, err)
			}
		}
		return nil
	})

	token, err := f.admin.CreateToken(t.Context(), "acme", client.ScopeManage)
	f.must(err)
	for partitions, warns := range map[int]bool{16: false, 32: true} {
		settings, err := f.admin.WithToken(token.Token).Configure(t.Context(), "d", client.Settings{Partitions: partitions})
		if err != nil || strings.Contains(settings.Warning, "16 shards") != warns {
			t.Errorf("%d partitions gave %+v, %v", partitions, settings, err)
		}
	}
}
