package coordinate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/test/bubble"
)

// X17.
func TestAddIsAcknowledgedOnlyOnceNoLaterOneCanLieBelowIt(t *testing.T) {
	told := step{request: "resolve c at 9", resp: at(0)}
	for name, test := range map[string]struct {
		first  step
		routed []step
		waits  bool
	}{
		"the counter's holder answers": {first: told},
		"its lease has moved":          {first: step{request: told.request, resp: &wire.Response{Redirect: true}}, routed: []step{told}},
		"it is out of reach":           {first: step{request: told.request, resp: at(0), doubt: true}, routed: []step{{request: told.request, resp: fails(api.Code_UNAVAILABLE)}}, waits: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			direct := []step{{request: "prepare c", resp: at(7)}, {request: "commit [c] from 7", resp: at(9)}, test.first, told}
			n := &directNode{peers: true, script: script{t: t, steps: test.routed}, direct: script{t: t, steps: direct}}
			c := New(n, n)
			defer c.Close()
			began, answers := time.Now(), make(chan *wire.Response, 2)
			writes := []*wire.Write{{Key: []byte("a")}, {Key: []byte("c"), Kind: wire.Write_ADD, Commutes: true}}
			c.Commit(&wire.Request{Commit: &wire.Commit{Id: &wire.TxnID{Anchor: []byte("a"), Born: 50}, Txn: &wire.Txn{Writes: writes}}}, 0, 0, func(resp *wire.Response) { answers <- resp })
			require.EqualValues(t, 9, (<-answers).Timestamp, name)
			require.Equal(t, test.waits, time.Since(began) >= hlc.MaxOffset, name)
			time.Sleep(time.Second)
			synctest.Wait()
			require.Empty(t, answers, name)
			require.Empty(t, n.steps, name)
			require.Empty(t, n.direct.steps, name)
		})
	}
}
