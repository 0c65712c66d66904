// Package known shows open bugs that need many processes or whole cores. docs/known-issues.md lists them.
package known

import (
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
