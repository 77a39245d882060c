package restore_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// I10, bug 4271.
func TestLookupThatTookItsTimeDuringARestoreDoesNotPassOverItsRows(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open), func(cfg *server.Config) { cfg.HTTP = listener })
	c.write(state{"a": `{"n":7}`})
	c.backUp()
	require.NoError(t, failureOf(c.db.CreateIndex(ctx, waybill.Index{Name: "by-n", Prefix: []byte("m/"), Fields: []string{"n"}}, waybill.IndexOptions{})))
	before := c.now("").at
	job, reading := c.stalledRestore()
	during := c.now("").at
	ofFeed, _, err := c.db.AsOf(0).WithCursor(ctx, waybill.Prefix([]byte("a")))
	require.NoError(t, err)
	reading.open()
	require.NoError(t, failureOf(c.db.WaitRestore(ctx, job, nil)))

	lookUp := func(at waybill.Timestamp, ofPresent string) string {
		body := strings.NewReader(fmt.Sprintf(`{"index":"by-n","as_of":"%d"}`, uint64(at)))
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+listener.Addr().String()+"/v1/lookup", body)
		require.NoError(t, err)
		req.Header.Set("Content-Type", "application/json")
		req.Header.Set("Waybill-Of-Present", ofPresent)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		answer, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		return string(answer)
	}
	assert.Contains(t, lookUp(during, "1"), "span_busy")
	assert.ErrorIs(t, endOf(ofFeed.Lookup(ctx, waybill.Where("by-n"))), waybill.ErrSpanBusy)
	assert.Contains(t, lookUp(during, ""), `"rows":[]`, "the past stays readable")
	assert.Contains(t, lookUp(before, "1"), `"rows":[]`)
	assert.Contains(t, lookUp(c.now("").at, "1"), `"m/a"`)
}
