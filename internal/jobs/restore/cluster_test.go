package restore_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const chainURL = "s3://test/chain"

// state is rows by key.
type state map[string]string

// moment is a time, and the rows that clients had been promised by then.
type moment struct {
	name string
	at   waybill.Timestamp
	rows state
}

// cluster is a real cluster with tiny limits, and its client's own record of what it wrote.
type cluster struct {
	*servertest.Cluster
	t      *testing.T
	db     *waybill.DB
	blobs  *blobtest.Faulty
	record state
	copies atomic.Int32
}

func start(t *testing.T, nodes int, blobs *blobtest.Faulty, options ...func(*server.Config)) *cluster {
	tiny := func(cfg *server.Config) {
		cfg.Blobs = blobs.Open
		cfg.Limits.Backup = backup.Limits{
			PageBytes: 100, PageScanned: 7, InlineBytes: 60, Pack: pack.Limits{BlockBytes: 150, ObjectBytes: 600, IndexRefs: 3}, Patience: time.Second,
		}
		cfg.Limits.Restore = restore.Limits{UnitBytes: 1000, Patience: time.Second}
	}
	c := &cluster{Cluster: servertest.Start(t, nodes, append([]func(*server.Config){tiny}, options...)...), t: t, blobs: blobs, record: state{}}
	var err error
	c.db, err = waybill.Open(t.Context(), c.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { c.db.Close() })
	return c
}

func (c *cluster) store(url string) blob.Store {
	store, err := c.blobs.Open(c.t.Context(), url)
	require.NoError(c.t, err)
	return store
}

// numbered returns every step-th of n rows under a prefix.
func numbered(prefix string, n, step int, value string) state {
	rows := state{}
	for i := 0; i < n; i += step {
		rows[fmt.Sprintf("%s%03d", prefix, i)] = value
	}
	return rows
}

// write commits rows in one transaction. An empty value deletes.
func (c *cluster) write(rows state) {
	txn := waybill.NewTxn()
	for key, value := range rows {
		if c.record[key] = value; value == "" {
			delete(c.record, key)
			txn = txn.Delete([]byte(key))
		} else {
			txn = txn.Put([]byte(key), []byte(value))
		}
	}
	_, err := c.db.Exec(c.t.Context(), txn)
	require.NoError(c.t, err)
}

func (c *cluster) split(keys ...string) {
	for _, key := range keys {
		require.NoError(c.t, c.db.Split(c.t.Context(), []byte(key)))
	}
}

func (c *cluster) hold(rows state) waybill.JobID {
	result, err := c.db.ImportRows(c.t.Context(), func(yield func(waybill.Row, error) bool) {
		for key, value := range rows {
			if !yield(waybill.Row{Key: []byte(key), Value: []byte(value)}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
	require.NoError(c.t, err)
	return result.Job
}

func (c *cluster) backUp() waybill.Link {
	link, err := c.db.Backup(c.t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(c.t, err)
	return link
}

func (c *cluster) now(name string) moment {
	at, err := c.db.Now(c.t.Context())
	require.NoError(c.t, err)
	return c.at(name, at)
}

func (c *cluster) at(name string, at waybill.Timestamp) moment {
	return moment{name, at, maps.Clone(c.record)}
}

// scan returns the rows under a prefix, without it.
func (c *cluster) scan(prefix string) state {
	rows := state{}
	for row, err := range c.db.Scan(c.t.Context(), waybill.Prefix(prefix)) {
		require.NoError(c.t, err)
		rows[strings.TrimPrefix(string(row.Key), prefix)] = string(row.Value)
	}
	return rows
}

// restored restores a time into a fresh prefix, and returns what an ordinary scan then finds there.
func (c *cluster) restored(url string, at waybill.Timestamp) state {
	prefix := fmt.Sprintf("~copy%03d/", c.copies.Add(1))
	result, err := c.db.Restore(c.t.Context(), url, waybill.RestoreOptions{AsOf: at, IntoPrefix: []byte(prefix)})
	require.NoError(c.t, err)
	c.requireFingerprint(result, prefix)
	return c.scan(prefix)
}

func (c *cluster) requireFingerprint(result waybill.Restored, prefix string) {
	sum, err := c.db.Fingerprint(c.t.Context(), waybill.Prefix(prefix))
	require.NoError(c.t, err)
	require.Equal(c.t, sum, result.Fingerprint)
}

func (c *cluster) requireRestores(moments ...moment) {
	for _, m := range moments {
		require.Equal(c.t, m.rows, c.restored(chainURL, m.at), m.name)
	}
}

// gate holds up the blob calls that match, from the n-th on, until it is opened.
type gate struct {
	reached, opened chan struct{}
	seen            atomic.Int32
}

func (c *cluster) gate(n int32, match func(blobtest.Call) bool) *gate {
	g := &gate{reached: make(chan struct{}), opened: make(chan struct{})}
	c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if !match(call) {
			return nil
		}
		switch seen := g.seen.Add(1); {
		case seen < n:
			return nil
		case seen == n:
			close(g.reached)
		}
		select {
		case <-g.opened:
			return nil
		case <-ctx.Done():
			return blobtest.Unreachable()
		}
	})
	return g
}

func (g *gate) await(t *testing.T) {
	t.Helper()
	select {
	case <-g.reached:
	case <-time.After(servertest.Patience):
		t.Fatal("no blob call reached the gate")
	}
}

func (g *gate) open() { close(g.opened) }

// crashOwner crashes the node that runs a job.
func (c *cluster) crashOwner(id waybill.JobID) {
	job, err := c.db.Job(c.t.Context(), id)
	require.NoError(c.t, err)
	c.Crash(job.Node - 1)
}
