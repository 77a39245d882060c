package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// R4, R6: the copy is made while the range gains its second voter, and that one crashes right after their first write.
func TestCopyOfAnOnlyVoterLosesNoWriteThatASecondVoterTook(t *testing.T) {
	for copied := time.Duration(0); copied < 10*time.Millisecond; copied += time.Millisecond {
		t.Run(fmt.Sprint("copied after ", copied), func(t *testing.T) {
			Run(t, 2, func(c *Cluster) {
				c.ChangeReplicas("m", 0, 2)
				c.Must(Put("m", "old"))
				time.Sleep(10 * time.Second)
				c.Delay(time.Millisecond)
				putBack := make(chan func())
				time.AfterFunc(copied, func() { putBack <- c.CopyDisk(1) })
				c.ChangeReplicas("m", 2, 0)
				goBack := <-putBack
				c.Must(Put("m", "new"))
				c.Crash(2)
				goBack()
				c.Restart(1)
				c.Restart(2)
				time.Sleep(10 * time.Second)
				if !c.FoundOld(1) {
					require.Equal(t, "new", Value(c.Must(Get("m", 0))))
				}
			})
		})
	}
}
