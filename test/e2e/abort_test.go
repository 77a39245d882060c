package e2e

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

var abortRanges = flag.Int("abort-ranges", 60, "how many ranges TestAbortAcrossManyRanges imports into")

const rowsPerRange = 20

func wideKey(i int) []byte { return fmt.Appendf(nil, "k/%08d", i) }

// wideRows yields every step-th key with one value.
func wideRows(step int, value string) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		for _, i := range rand.Perm(*abortRanges * rowsPerRange) {
			if i%step == 0 && !yield(waybill.Row{Key: wideKey(i), Value: []byte(value)}, nil) {
				return
			}
		}
	}
}

// change is one transaction's write. An empty value is a deletion.
type change struct {
	at         waybill.Timestamp
	key, value string
}

// keepWriting writes and deletes random keys, one after the other, until stop is closed.
func keepWriting(ctx context.Context, db *waybill.DB, stop <-chan struct{}) (changes []change, err error) {
	for {
		select {
		case <-stop:
			return changes, nil
		case <-time.After(2 * time.Millisecond):
		}
		c := change{key: string(wideKey(rand.IntN(*abortRanges * rowsPerRange)))}
		if rand.IntN(3) == 0 {
			c.at, err = db.Delete(ctx, []byte(c.key))
		} else {
			c.value = fmt.Sprint("write ", len(changes))
			c.at, err = db.Put(ctx, []byte(c.key), []byte(c.value))
		}
		if err != nil {
			return nil, err
		}
		changes = append(changes, c)
	}
}

// P6, P7: an import that replaces live rows in every range is aborted while the same keys are being written,
// with backups before it, while it is held, while it is being cleared, and after.
func TestAbortAcrossManyRanges(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	start(t, "dev", "--nodes", "3", "--dir", dir, "--port", "0")
	c := awaitCluster(t, dir)
	db, err := waybill.Open(ctx, c.Endpoints)
	require.NoError(t, err)
	defer db.Close()
	timed := func(what string, do func() error) {
		began := time.Now()
		require.NoError(t, do(), what)
		t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
	}
	var moments []waybill.Timestamp
	scope := waybill.Prefix("k/")
	backUp := func() error {
		link, err := db.Backup(ctx, c.BackupURL, waybill.BackupOptions{Span: &scope})
		t.Logf("link %d has %d bytes and introduces %d spans", link.Link, link.Bytes, len(link.Introduced))
		moments = append(moments, link.End)
		return err
	}

	var splits [][]byte
	for i := range *abortRanges + 1 {
		splits = append(splits, wideKey(i*rowsPerRange))
	}
	timed("split", func() error { return db.Split(ctx, splits...) })
	timed("load", func() error {
		_, err := db.ImportRows(ctx, wideRows(2, "live"), waybill.ImportOptions{})
		return err
	})
	timed("backup before", backUp)

	var (
		writer, aborter errgroup.Group
		changes         []change
		held            waybill.ImportResult
	)
	stop := make(chan struct{})
	writer.Go(func() (err error) {
		changes, err = keepWriting(ctx, db, stop)
		return err
	})
	timed("import", func() (err error) {
		held, err = db.ImportRows(ctx, wideRows(3, "aborted"), waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
		return err
	})
	timed("backup during", backUp)
	aborter.Go(backUp)
	timed("abort", func() error { return db.AbortImport(ctx, held.Job) })
	require.NoError(t, aborter.Wait())
	close(stop)
	require.NoError(t, writer.Wait())
	timed("backup after", backUp)

	for i := 0; i < len(changes); i += len(changes)/8 + 1 {
		moments = append(moments, changes[i].at-1, changes[i].at)
	}
	timed(fmt.Sprintf("restore %d moments among %d writes", len(moments), len(changes)), func() error {
		for i, at := range moments {
			prefix := fmt.Sprintf("restored-%d/", i)
			if _, err := db.Restore(ctx, c.BackupURL, waybill.RestoreOptions{AsOf: at, IntoPrefix: []byte(prefix)}); err != nil {
				return err
			}
			requireState(t, db.Scan(ctx, waybill.Prefix(prefix)), len(prefix), changes, at)
		}
		return nil
	})
	timed("read every write's moment from the chain", func() error { return checkEveryChange(ctx, t, c.BackupURL, changes) })
}

func requireState(t *testing.T, rows iter.Seq2[waybill.Row, error], prefixBytes int, changes []change, at waybill.Timestamp) {
	want, got := map[string]string{}, map[string]string{}
	for i := 0; i < *abortRanges*rowsPerRange; i += 2 {
		want[string(wideKey(i))] = "live"
	}
	for _, c := range changes {
		if c.at <= at {
			want[c.key] = c.value
		}
	}
	maps.DeleteFunc(want, func(_, value string) bool { return value == "" })
	for row, err := range rows {
		require.NoError(t, err)
		got[string(row.Key[prefixBytes:])] = string(row.Value)
	}
	require.True(t, maps.Equal(want, got), "at %v there are %d rows, and should be %d; aborted ones: %t",
		at, len(got), len(want), slices.Contains(slices.Collect(maps.Values(got)), "aborted"))
}

// checkEveryChange reads each written key from the chain as of its write.
func checkEveryChange(ctx context.Context, t *testing.T, url string, changes []change) error {
	chain, err := waybill.OpenArchive(ctx, url)
	if err != nil {
		return err
	}
	for _, c := range changes {
		row, err := chain.Get(ctx, c.at, []byte(c.key))
		if c.value == "" {
			require.ErrorIs(t, err, waybill.ErrNotFound)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, c.value, string(row.Value))
	}
	return nil
}
