package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// One node or another is down at every moment of this check, though each answers at some point in it.
func TestSlowStatusIsNotHealthyOnAnOldAnswer(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	c.awaitHealthy()
	c.requireServedBy(2, "v")
	first, err := waybill.Open(c.ctx, c.Endpoints()[:1])
	require.NoError(t, err)
	defer first.Close()

	c.Crash(2)
	checked := make(chan waybill.Status)
	go func() {
		status, err := first.Status(c.ctx)
		assert.NoError(t, err)
		checked <- status
	}()
	time.Sleep(200 * time.Millisecond)
	c.Crash(1)
	c.Launch(2)
	require.False(t, (<-checked).Healthy)
}
