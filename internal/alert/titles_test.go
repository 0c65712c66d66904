package alert

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestATitleThatNamesAHiddenDatasetHidesItsDashboard(t *testing.T) {
	isolate.ExpectFailure(t, "KN28", isolate.Limits{}, func(t *testing.T) {
		if dashboardExistsFor(`{"title": "Beside the dataset payroll", "panels": [{"dataset": "logs"}]}`, access.Datasets{"logs"}) {
			t.Error("a token that is limited to logs can read the title")
		}
	})
}
