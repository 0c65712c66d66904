// Package known shows open bugs that need many processes or whole cores. The README's known issues list them.
package known

import (
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
