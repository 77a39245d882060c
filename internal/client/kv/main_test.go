package kv_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/simulate"
)

func TestMain(m *testing.M) {
	simulate.Main(m,
		// This one waits under a lock.
		"TestGoroutinesShareATransaction",
	)
}
