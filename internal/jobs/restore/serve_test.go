package restore_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

// serve returns a client of a new server of the chain.
func (c *cluster) serve(present waybill.Timestamp) *waybill.DB {
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(c.t, err)
	s, err := server.ServeBackup(c.t.Context(), server.Config{Listener: listener, Blobs: c.blobs.Open}, chainURL, uint64(present))
	require.NoError(c.t, err)
	c.t.Cleanup(s.Close)
	db, err := waybill.Open(c.t.Context(), []string{listener.Addr().String()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db
}

func startSingle(t *testing.T, options ...func(*server.Config)) *cluster {
	return start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open), options...)
}

func usualBlocks(cfg *server.Config) {
	cfg.Limits.Backup = backup.Limits{Pack: pack.Limits{IndexRefs: 4}}
}

// pairs returns a scan's rows as "key=value", in its order.
func pairs(t *testing.T, rows iter.Seq2[waybill.Row, error]) []string {
	all := []string{}
	for row, err := range rows {
		require.NoError(t, err)
		all = append(all, string(row.Key)+"="+string(row.Value))
	}
	return all
}

// requireServed puts each kind of read to a snapshot, for random spans and keys.
func requireServed(t *testing.T, random *rand.Rand, served waybill.Snapshot, rows state) {
	ctx := t.Context()
	for _, s := range []waybill.Span{waybill.Prefix("k"), {From: randomKey(random)}, {To: randomKey(random)}, waybill.Prefix(string(randomKey(random)[:3]))} {
		want := []string{}
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if key >= string(s.From) && (s.To == nil || key < string(s.To)) {
				want = append(want, key+"="+rows[key])
			}
		}
		count, err := served.Count(ctx, s)
		require.NoError(t, err)
		require.EqualValues(t, len(want), count)
		limit := 1 + random.IntN(20)
		for _, order := range []waybill.ScanOption{{}, waybill.Reverse()} {
			require.Equal(t, want[:min(limit, len(want))], pairs(t, served.Scan(ctx, s, order, waybill.Limit(limit))))
			require.Equal(t, want, pairs(t, served.Scan(ctx, s, order)))
			slices.Reverse(want)
		}
	}
	var keys [][]byte
	for range 20 {
		keys = append(keys, randomKey(random))
	}
	found, err := served.GetMany(ctx, keys)
	require.NoError(t, err)
	for i, row := range found {
		value, live := rows[string(keys[i])]
		require.Equal(t, []any{value, live}, []any{string(row.Value), !row.Deleted}, "%s", keys[i])
	}
}

func randomKey(random *rand.Rand) []byte { return fmt.Appendf(nil, "k%03d", random.IntN(150)) }

// P7, B7: links are made while imports are undecided, and some are merged. The server runs all the while.
func TestServedBackupAnswersAsItsRestores(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random, ctx := startSingle(t), rand.New(rand.NewPCG(seed, 1)), t.Context()
			draw := func(values ...string) state {
				rows := state{}
				for range 1 + random.IntN(60) {
					rows[string(randomKey(random))] = pick(random, values)
				}
				return rows
			}
			c.split("k050", "k100")
			c.write(draw("first"))
			c.backUp()
			served := c.serve(0)
			var moments []moment
			for step := range 12 {
				c.write(draw(fmt.Sprint("put", step), ""))
				moments = append(moments, c.now("after a write"))
				if step%3 != 2 {
					rows := draw(fmt.Sprint("imported", step))
					job := c.hold(rows)
					moments = append(moments, c.at("during an import", c.backUp().End))
					if random.IntN(2) == 0 {
						require.NoError(t, c.db.AbortImport(ctx, job))
					} else {
						_, err := c.db.CommitImport(ctx, job)
						require.NoError(t, err)
						maps.Copy(c.record, rows)
					}
				}
				link, err := c.db.Backup(ctx, chainURL, waybill.BackupOptions{Full: step == 4})
				require.NoError(t, err)
				if step == 9 {
					_, err := c.db.CompactBackup(ctx, chainURL)
					require.NoError(t, err)
				}
				moments = append(moments, c.at("at a link's end", link.End))
				requireServed(t, random, served.AsOf(link.End), c.record)
				requireServed(t, random, served.AsOf(0), c.record)
			}
			key := randomKey(random)
			require.Equal(t, fmt.Sprint(listOf(c.auditorsCopy().History(ctx, waybill.Latest, key))), fmt.Sprint(listOf(served.History(ctx, key))))
			for i, m := range moments {
				requireServed(t, random, served.AsOf(m.at), m.rows)
				if i%8 == 1 {
					require.Equal(t, m.rows, c.restored(chainURL, m.at), m.name)
					requireServed(t, random, c.serve(m.at).AsOf(0), m.rows)
				}
			}
		})
	}
}

func TestServedScansAndHistoriesGoOnAcrossPagesAndWindows(t *testing.T) {
	t.Parallel()
	c, random := startSingle(t, usualBlocks), rand.New(rand.NewPCG(1, 2))
	large := func(letter string) string { return strings.Repeat(letter, 20<<10) }
	c.write(numbered("k", 150, 1, large("a")))
	c.backUp()
	c.write(numbered("k", 150, 3, large("b")))
	c.write(numbered("k", 60, 1, "")) // so the first windows have no rows
	for i := range 120 {
		c.write(state{"k100": fmt.Sprint(i, large("c"))})
	}
	c.backUp()
	served := c.serve(0)
	requireServed(t, random, served.AsOf(0), c.record)
	require.Equal(t, listOf(c.db.History(t.Context(), []byte("k100"))), listOf(served.History(t.Context(), []byte("k100"))))
}

func TestServedBackupRefusesWhatItCannotGive(t *testing.T) {
	t.Parallel()
	c, ctx, key := startSingle(t), t.Context(), []byte("k000")
	c.write(state{"k000": `{"n":1}`, "other": "1"})
	_, err := c.db.CreateIndex(ctx, waybill.Index{Name: "n", Prefix: []byte("k"), Fields: []string{"n"}}, waybill.IndexOptions{})
	require.NoError(t, err)
	scope := waybill.BackupOptions{Span: new(waybill.Prefix("k"))}
	first, err := c.db.Backup(ctx, chainURL, scope)
	require.NoError(t, err)
	served, fixed := c.serve(0), c.serve(first.End)
	require.NotEqual(t, c.db.Cluster(), served.Cluster())
	require.NotEqual(t, fixed.Cluster(), served.Cluster())
	c.write(state{"k000": "later"})
	second, err := c.db.Backup(ctx, chainURL, scope)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		now, err := served.Now(ctx)
		return err == nil && now == second.End
	}, time.Minute, time.Second, "the present follows the links unasked")
	at, err := fixed.View(ctx, func(tx *waybill.Tx) error {
		require.Equal(t, []string{`k000={"n":1}`}, pairs(t, tx.Scan(waybill.Prefix("k"))))
		_, err := tx.Get(key)
		return err
	})
	require.NoError(t, err)
	require.Equal(t, first.End, at)

	_, locking := served.Update(ctx, func(tx *waybill.Tx) error { return answerOf(tx.GetForUpdate(key)).err })
	for name, refusal := range map[string][2]error{
		"put":               {waybill.ErrReadOnly, answerOf(served.Put(ctx, key, nil)).err},
		"lock":              {waybill.ErrReadOnly, locking},
		"lookup":            {waybill.ErrRefused, listOf(served.Lookup(ctx, waybill.Where("n", 1))).err},
		"feed":              {waybill.ErrRefused, listOf(served.Changes(ctx, waybill.Prefix("k"), first.End, second.End)).err},
		"order":             {waybill.ErrRefused, served.Split(ctx, key)},
		"key out of scope":  {waybill.ErrRefused, answerOf(served.Get(ctx, []byte("other"))).err},
		"span out of scope": {waybill.ErrRefused, listOf(served.Scan(ctx, waybill.Span{}, waybill.Limit(1))).err},
		"early time":        {waybill.ErrNotCovered, answerOf(served.AsOf(first.Start-1).Get(ctx, key)).err},
		"late time":         {waybill.ErrNotCovered, answerOf(served.AsOf(second.End+1).Get(ctx, key)).err},
		"after its present": {waybill.ErrNotCovered, answerOf(fixed.AsOf(second.End).Get(ctx, key)).err},
	} {
		require.ErrorIs(t, refusal[1], refusal[0], name)
	}
}

// P8.
func TestServedBackupThatIsDamagedAnswersRightlyOrFails(t *testing.T) {
	t.Parallel()
	c, ctx := startSingle(t), t.Context()
	for i, value := range []string{"a", "b", ""} {
		c.write(numbered("k", 40, i+1, value))
		c.backUp()
	}
	want, store, failed := pairs(t, c.db.Scan(ctx, waybill.Span{})), c.store(chainURL), 0
	for _, name := range c.objects("data/") {
		sound, err := store.Get(ctx, name)
		require.NoError(t, err)
		require.NoError(t, store.Put(ctx, name, make([]byte, len(sound))))
		served := c.serve(0)
		for key := range numbered("k", 40, 1, "") {
			if value, err := served.Get(ctx, []byte(key)); errors.Is(err, waybill.ErrDamaged) {
				failed++
			} else {
				require.Equal(t, c.record[key] == "", errors.Is(err, waybill.ErrNotFound), "%v", err)
				require.Equal(t, c.record[key], string(value))
			}
		}
		require.ErrorIs(t, listOf(served.Scan(ctx, waybill.Span{})).err, waybill.ErrDamaged)
		require.NoError(t, store.Put(ctx, name, sound))
		require.Equal(t, want, pairs(t, served.Scan(ctx, waybill.Span{})), "no damage stays in the cache")
	}
	require.Positive(t, failed)
}

func TestServedBackupOutlastsAnExpiry(t *testing.T) {
	t.Parallel()
	c, ctx := startSingle(t), t.Context()
	c.write(numbered("k", 40, 1, "a"))
	first := c.backUp()
	c.write(numbered("k", 40, 2, "b"))
	last, served := c.backUp(), c.serve(0)
	_, err := c.db.ExpireBackup(ctx, chainURL, waybill.ExpireOptions{Before: last.End, Apply: true})
	require.NoError(t, err)
	requireServed(t, rand.New(rand.NewPCG(1, 3)), served.AsOf(0), c.record)
	require.ErrorIs(t, answerOf(served.AsOf(first.End).Get(ctx, []byte("k001"))).err, waybill.ErrNotCovered)
}

// A cold get takes as long as the deepest tree, and not as long as the chain, so all its links' requests must be open at once.
func TestServedGetAsksAllLinksAtOnceAndThenNone(t *testing.T) {
	t.Parallel()
	const links = 40
	c := startSingle(t, usualBlocks)
	c.write(state{"m": "only in the full backup"})
	c.backUp()
	for i := range links {
		c.write(state{"a": fmt.Sprint(i), "z": fmt.Sprint(i)})
		c.backUp()
	}
	served, all := c.serve(0), make(chan struct{})
	var reads atomic.Int32
	c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Applied || !strings.HasSuffix(call.Name, ".pack") {
			return nil
		}
		if reads.Add(1) == links+1 {
			close(all)
		}
		select {
		case <-all:
			return nil
		case <-ctx.Done():
			return blobtest.Unreachable()
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 2 {
		value, err := served.Get(ctx, []byte("m"))
		require.NoError(t, err)
		require.Equal(t, c.record["m"], string(value))
	}
	require.EqualValues(t, links+1, reads.Load())
}
