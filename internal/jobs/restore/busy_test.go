package restore_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func failureOf[T any](_ T, err error) error { return err }

func endOf[T any](items iter.Seq2[T, error]) error {
	for _, err := range items {
		if err != nil {
			return err
		}
	}
	return nil
}

// readsOf reads a key at present in every way. The key a has a row, in another range.
func readsOf(ctx context.Context, db *waybill.DB, key []byte) map[string]error {
	a := []byte("a")
	return map[string]error{
		"get":         failureOf(db.Get(ctx, key)),
		"get many":    failureOf(db.GetMany(ctx, [][]byte{a, key})),
		"scan":        endOf(db.Scan(ctx, waybill.Prefix(string(key)))),
		"scan all":    endOf(db.Scan(ctx, waybill.Span{})),
		"reverse":     endOf(db.Scan(ctx, waybill.Span{}, waybill.Reverse())),
		"history":     endOf(db.History(ctx, key)),
		"fingerprint": failureOf(db.Fingerprint(ctx, waybill.Span{})),
		"one-shot":    failureOf(db.Exec(ctx, waybill.NewTxn().Get(key))),
		"condition":   failureOf(db.Exec(ctx, waybill.NewTxn().IfValue(key, []byte("old")).Put(a, a))),
		"locking":     failureOf(db.Update(ctx, func(tx *waybill.Tx) error { return failureOf(tx.GetForUpdate(key)) })),
		"second read": failureOf(db.Update(ctx, func(tx *waybill.Tx) error { return errors.Join(failureOf(tx.Get(a)), failureOf(tx.Get(key))) })),
	}
}

func TestNoReadMissesRowsThatARestoreIsBringing(t *testing.T) {
	t.Parallel()
	c, ctx, key := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open)), t.Context(), []byte("m/k")
	c.write(state{"a": "old", "k": "old", "z": "old"})
	c.write(numbered("c", 50, 1, "old"))
	c.split("b")
	before := c.backUp().End
	job, reading := c.stalledRestore()
	for name, err := range readsOf(ctx, c.db, key) {
		assert.ErrorIs(t, err, waybill.ErrSpanBusy, name)
	}
	require.ErrorIs(t, failureOf(c.db.AsOf(before).Get(ctx, key)), waybill.ErrNotFound)
	require.ErrorIs(t, failureOf(c.db.Get(ctx, []byte("n"))), waybill.ErrNotFound)
	require.NoError(t, endOf(c.db.Scan(ctx, waybill.Span{From: []byte("k")}, waybill.Limit(1))), "it ends short of the target")
	require.NoError(t, endOf(c.db.Changes(ctx, waybill.Span{}, before, c.now("").at)))
	c.split("m/d")

	reading.open()
	require.NoError(t, failureOf(c.db.WaitRestore(ctx, job, nil)))
	for name, err := range readsOf(ctx, c.db, key) {
		assert.NoError(t, err, name)
	}
}

func TestNoNodeIsReadyWhileAllKeysAreRestored(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	lost, next := start(t, 1, blobs), start(t, 4, blobs)
	lost.write(numbered("c", 50, 1, "old"))
	lost.backUp()
	requireAll := func(want health.HealthCheckResponse_ServingStatus) {
		for _, address := range next.Endpoints() {
			conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				got, _ := health.NewHealthClient(conn).Check(t.Context(), &health.HealthCheckRequest{})
				return got.GetStatus() == want
			}, servertest.Patience, 10*time.Millisecond)
			require.NoError(t, conn.Close())
		}
	}
	narrow, reading := next.stalledRestore()
	requireAll(health.HealthCheckResponse_SERVING)
	next.cancel(narrow)
	reading.open()

	whole, reading := next.stalledRestoreInto("")
	requireAll(health.HealthCheckResponse_NOT_SERVING)
	reading.open()
	require.NoError(t, failureOf(next.db.WaitRestore(t.Context(), whole, nil)))
	requireAll(health.HealthCheckResponse_SERVING)
}

func TestReplayingAFeedIntoAnImportBringsNoDeletedKeyBack(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	c.write(state{"k": "booked"})
	since := c.now("").at
	c.write(state{"a": "booked", "k": ""})
	events := c.db.Changes(t.Context(), waybill.Span{}, since, c.now("").at)
	want := c.scan("")
	c.write(state{"a": "changed", "k": "back"})
	_, err := c.db.ImportRows(t.Context(), func(yield func(waybill.Row, error) bool) {
		for e, err := range events {
			if e.Resolved == 0 && !yield(e.Row, err) {
				return
			}
		}
	}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting})
	require.NoError(t, err)
	require.Equal(t, want, c.scan(""))
}

// I10.
func TestScanThatBeganDuringARestoreDoesNotPassOverItsRows(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	c.write(state{"a": "old", "b": "old", "c": "old"})
	c.split("b", "c", "d") // A scan reads one page ahead.
	c.backUp()
	job, reading := c.stalledRestore()
	during := c.now("").at

	var failure error
	for row, err := range c.db.Scan(t.Context(), waybill.Span{}) {
		if failure = err; string(row.Key) == "a" {
			reading.open()
			require.NoError(t, failureOf(c.db.WaitRestore(t.Context(), job, nil)))
		}
	}
	require.ErrorIs(t, failure, waybill.ErrSpanBusy)
	require.NoError(t, endOf(c.db.AsOf(during).Scan(t.Context(), waybill.Span{})), "the past stays readable")

	// The Python and Java clients ask for each page by itself.
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	pages, err := api.NewKVClient(conn).Scan(t.Context(), &api.ScanRequest{Span: &api.KeySpan{From: []byte("d")}, AsOf: uint64(during), OfPresent: true})
	require.NoError(t, err)
	require.ErrorContains(t, failureOf(pages.Recv()), "when this scan began")
}

// I10.
func TestScanWithACursorFromDuringARestoreDoesNotPassOverItsRows(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	c.write(state{"a": "old"})
	c.backUp()
	job, reading := c.stalledRestore()
	snapshot, _, err := c.db.AsOf(0).WithCursor(t.Context(), waybill.Span{})
	require.NoError(t, err)
	reading.open()
	require.NoError(t, failureOf(c.db.WaitRestore(t.Context(), job, nil)))
	require.ErrorIs(t, endOf(snapshot.Scan(t.Context(), waybill.Span{})), waybill.ErrSpanBusy)

	// Bug 4263.
	restored := []byte("m/a")
	require.NoError(t, failureOf(c.db.Get(t.Context(), restored)))
	assert.ErrorIs(t, failureOf(snapshot.Get(t.Context(), restored)), waybill.ErrSpanBusy)
	assert.ErrorIs(t, failureOf(snapshot.GetMany(t.Context(), [][]byte{restored})), waybill.ErrSpanBusy)
	assert.ErrorIs(t, failureOf(snapshot.Count(t.Context(), waybill.Span{})), waybill.ErrSpanBusy)
	assert.ErrorIs(t, failureOf(snapshot.Fingerprint(t.Context(), waybill.Span{})), waybill.ErrSpanBusy)
	assert.NoError(t, failureOf(snapshot.Get(t.Context(), []byte("a"))))
}

// I10.
func TestTransactionThatBeganDuringARestoreDoesNotPassOverItsRows(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	c.write(state{"a": "old"})
	c.backUp()
	for _, key := range []string{"b", "c", "d"} {
		c.write(state{key: strings.Repeat("v", 700<<10)}) // The target lies on a later page.
	}
	job, reading := c.stalledRestore()
	_, err := c.db.Update(t.Context(), func(tx *waybill.Tx) error {
		for row, err := range tx.Scan(waybill.Span{}) {
			if err != nil {
				return err
			}
			if string(row.Key) == "a" {
				reading.open()
				require.NoError(t, failureOf(c.db.WaitRestore(t.Context(), job, nil)))
			}
		}
		return nil
	})
	require.ErrorIs(t, err, waybill.ErrSpanBusy)
}

// I10.
func TestScanOverHTTPThatResumesAfterARestoreDoesNotPassOverItsRows(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open), func(cfg *server.Config) { cfg.HTTP = listener })
	c.write(state{"a": "old"})
	c.backUp()
	job, reading := c.stalledRestore()
	body := fmt.Sprintf(`{"from":"b","as_of":"%d","of_present":true}`, uint64(c.now("").at))
	reading.open()
	require.NoError(t, failureOf(c.db.WaitRestore(t.Context(), job, nil)))

	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+listener.Addr().String()+"/v1/scan", strings.NewReader(body))
	require.NoError(t, err)
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Contains(t, string(answer), "span_busy")
}

// I10: that is how the TypeScript client's transactions read.
func TestGetsOfATransactionOverHTTPDoNotPassOverARestoresRows(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open), func(cfg *server.Config) { cfg.HTTP = listener })
	c.write(state{"a": "old"})
	c.backUp()
	job, reading := c.stalledRestore()
	during := uint64(c.now("").at)
	reading.open()
	require.NoError(t, failureOf(c.db.WaitRestore(t.Context(), job, nil)))

	get := func(keys, ofPresent string) string {
		body := strings.NewReader(fmt.Sprintf(`{%s,"as_of":"%d"}`, keys, during))
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+listener.Addr().String()+"/v1/get", body)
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
	for _, keys := range []string{`"key":"m/a"`, `"keys":[{"key":"a"},{"key":"m/a"}]`} {
		require.Contains(t, get(keys, "1"), "span_busy")
		require.NotContains(t, get(keys, ""), "span_busy", "the past stays readable")
	}
}
