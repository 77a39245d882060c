package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func open(t *testing.T) *waybill.DB {
	t.Parallel()
	db, err := waybill.Open(t.Context(), servertest.Start(t, 1).Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func together(t *testing.T, workers int, work func(worker int) error) {
	var g errgroup.Group
	for worker := range workers {
		g.Go(func() error { return work(worker) })
	}
	require.NoError(t, g.Wait())
}

func TestProgramRunsTwice(t *testing.T) {
	t.Parallel()
	endpoints := servertest.Start(t, 1).Endpoints()
	for range 2 {
		var out strings.Builder
		require.NoError(t, run(endpoints, &out))
		require.Equal(t, "a second truck: the plate is taken by truck/1\na page: shipment/1 is at Hull\na page: shipment/2 is at Leith\n"+
			"charged once each: 120\nhandled an item: true\npurged: 1\n", out.String())
	}
}

func TestOneOfRacingTrucksGetsAPlate(t *testing.T) {
	db := open(t)
	require.NoError(t, createIndexes(t.Context(), db))
	together(t, 12, func(worker int) error {
		if err := registerTruck(t.Context(), db, fmt.Sprint(worker), "SN27 ABC"); !errors.Is(err, errTaken) {
			return err
		}
		return nil
	})
	trucks, err := db.Count(t.Context(), waybill.Prefix("truck/"))
	require.NoError(t, err)
	require.EqualValues(t, 1, trucks)
}

func TestPagesAreOneSnapshotThroughAPurge(t *testing.T) {
	db, txn := open(t), waybill.NewTxn().Put([]byte("q"), nil)
	var want, got []string
	for i := range 9 {
		want = append(want, "p/"+strings.Repeat("\x00", i))
		txn.Put([]byte(want[i]), nil)
	}
	_, err := db.Exec(t.Context(), txn)
	require.NoError(t, err)
	purged := 0
	for next := new(cursor); next != nil; {
		var rows []waybill.Row
		rows, next, err = page(t.Context(), db, "p/", *next, 3)
		require.NoError(t, err)
		require.Len(t, rows, 3)
		for _, row := range rows {
			got = append(got, string(row.Key))
		}
		deleted, err := purge(t.Context(), db, waybill.Prefix("p/"), 2)
		require.NoError(t, err)
		purged += deleted
	}
	require.Equal(t, want, got)
	require.Equal(t, len(want), purged)
	_, err = db.Get(t.Context(), []byte("q"))
	require.NoError(t, err)
}

func TestRacingWorkersHandleEachItemOnce(t *testing.T) {
	db := open(t)
	const items = 30
	together(t, items, func(i int) error { return enqueue(t.Context(), db, "q", fmt.Append(nil, i)) })
	together(t, 4, func(int) (err error) {
		for found := true; found; {
			found, err = dequeue(t.Context(), db, "q", func(tx *waybill.Tx, item []byte) error {
				return tx.Put(fmt.Appendf(nil, "done/%s/%s", item, tx.ID()), nil)
			})
		}
		return err
	})
	done := map[string]int{}
	for row, err := range db.Scan(t.Context(), waybill.Prefix("done/")) {
		require.NoError(t, err)
		done[strings.Split(string(row.Key), "/")[1]]++
	}
	require.Len(t, done, items)
	for item, times := range done {
		require.Equal(t, 1, times, item)
	}
}

func TestThePageShowsThisCode(t *testing.T) {
	manual, err := os.ReadFile("../../docs/tasks/patterns.md")
	require.NoError(t, err)
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	var code []byte
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		code = append(code, text...)
	}
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(manual, -1)
	require.Len(t, blocks, 7)
	for _, block := range blocks {
		require.Contains(t, string(code), string(block[1]))
	}
}

func TestQueueDoesNotTakeTheItemsOfOneWhoseNameStartsWithItsOwn(t *testing.T) {
	db := open(t)
	require.NoError(t, enqueue(t.Context(), db, "a/b", nil))
	found, err := dequeue(t.Context(), db, "a", func(*waybill.Tx, []byte) error { return nil })
	require.NoError(t, err)
	require.False(t, found)
}

func TestTotalsAndOutboxKeepStepWithManyWorkers(t *testing.T) {
	const workers, each = 16, 25
	db := open(t)
	together(t, 2*workers, func(worker int) (err error) {
		for i := 0; i < each && err == nil; i++ {
			err = book(t.Context(), db, fmt.Sprint(worker/2, "-", i), "Hull", 3)
		}
		return err
	})
	for key, want := range map[string]int{"bookings/Hull": workers * each, "kilos/Hull": 3 * workers * each} {
		total, err := db.Get(t.Context(), []byte(key))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(want), string(total))
	}
	var sent atomic.Int64
	together(t, workers, func(int) (err error) {
		for seen := 1; seen > 0 && err == nil; {
			seen, err = deliver(t.Context(), db, 8*workers, func([]byte) error { sent.Add(1); return nil })
		}
		return err
	})
	t.Log(sent.Load(), "sent")
	require.GreaterOrEqual(t, sent.Load(), int64(workers*each))
	require.Less(t, sent.Load(), int64(workers*each*3/2))
}
