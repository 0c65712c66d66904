// Package simtime runs tests in virtual time.
package simtime

import (
	"testing"
	"testing/synctest"
)

// Test is synctest.Test, made safe under the race detector: see race.go.
func Test(t *testing.T, test func(*testing.T)) { synctest.Test(t, test) }
