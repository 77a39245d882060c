package sim

import (
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// R24: one transaction writes all the rows, and is lost after the scan has given some.
func TestScanDoesNotGoOnInARecoveredRange(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.set("history", "default")
		putAll := func(value string) {
			txn := waybill.NewTxn()
			for i := range 20 {
				txn.Put(fmt.Appendf(nil, "s/%02d", i), []byte(strings.Repeat(value, 50_000)))
			}
			s.write(txn)
		}
		putAll("kept")
		next, stop := iter.Pull2(s.db.Scan(s.within(time.Hour), waybill.Prefix("s/")))
		defer stop()
		s.loseAfter(func() {
			putAll("lost")
			_, err, _ := next()
			require.NoError(t, err)
		})
		s.recoverPair()
		row, err, more := next()
		for ; more && err == nil; row, err, more = next() {
			require.Equal(t, "lost", string(row.Value[:4]))
		}
		require.ErrorContains(t, err, "were recovered")
		require.Equal(t, uint64(20), s.countRows("s/"))
	})
}
