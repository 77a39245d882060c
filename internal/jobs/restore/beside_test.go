package restore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

func TestScheduleKeepsTimeBesideAFullBackupToAnotherURL(t *testing.T) {
	c := seeded(t, 1)
	for i := 5; i < 200; i += 10 {
		c.split(fmt.Sprintf("k/%03d", i))
	}
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
	c.eventually("the schedule's first link", func() bool { return c.catalog().End() > 0 })
	// With these versions each range fills an object, so its export waits for the storage before it has ended.
	for i := range 20 {
		c.write(numbered("k/", 200, 1, fmt.Sprint("version ", i)))
	}

	slow := c.gate(1, func(call blobtest.Call) bool {
		return strings.HasPrefix(call.Path, "test/other/") && strings.HasSuffix(call.Name, ".pack")
	})
	defer slow.open()
	_, err := c.db.StartBackup(t.Context(), "s3://test/other", waybill.BackupOptions{})
	require.NoError(t, err)
	slow.await(t)
	for range 2 {
		since := c.now("")
		c.eventually("a link of the schedule", func() bool { return c.catalog().End() >= uint64(since.at) })
	}
}
