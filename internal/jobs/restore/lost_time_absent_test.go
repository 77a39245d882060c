package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// F5: two of three disks say that their nodes were down at the time, and the third node is down now.
func TestImportSinceALostTimeIsRefusedSoonBesideANodeThatIsDown(t *testing.T) {
	c := seeded(t, 3)
	saved := c.coldCopy()
	time.Sleep(3 * time.Second) // The disks say that they ran on for a moment.
	at := c.now("").at | 1
	c.putBack(saved)
	c.eventually("health", func() bool {
		status, err := c.db.Status(t.Context())
		return err == nil && status.Healthy
	})
	c.Stop(2)
	c.scan("m")
	began := time.Now()
	_, err := c.db.ImportRows(c.patience(), func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte("m")}, nil) },
		waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, UnchangedSince: at})
	t.Log(time.Since(began))
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	require.Less(t, time.Since(began), 15*time.Second)
}
