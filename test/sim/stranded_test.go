package sim

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// strandPart leaves a part on a key of a range that is served, and takes the majority of its anchor away.
func (s stage) strandPart(more ...string) (key string) {
	const lost = "z"
	key = "m"
	for _, at := range []string{lost, lost + "z"} {
		require.NoError(s.t, s.db.Split(s.within(patience), []byte(at)))
	}
	s.place(func(d *wire.Descriptor) []wire.StoreID {
		if d.Span().Contains(keys.User([]byte(lost))) {
			return []wire.StoreID{3, 4, 5}
		}
		return []wire.StoreID{1, 2, 3}
	})
	// Its holder can still prepare just after the crash, but not decide.
	require.NoError(s.t, s.db.TransferLease(s.within(patience), []byte(lost), 3))
	time.Sleep(100 * time.Millisecond)
	require.NoError(s.t, errors.Join(s.put(lost), s.put(key)))
	s.node(4).crash()
	s.node(5).crash()
	txn := waybill.NewTxn().Put([]byte(lost), nil)
	for _, key := range append(more, key) {
		txn = txn.Put([]byte(key), nil)
	}
	_, err := s.db.Exec(s.within(5*time.Second), txn)
	require.Error(s.t, err)
	return key
}

func TestCallsThatWaitForAStrandedPartBlameNoSilence(t *testing.T) {
	onStillStage(t, 5, func(s stage) {
		key := s.strandPart()
		for name, call := range map[string]func(context.Context) error{
			"import": func(ctx context.Context) error {
				_, err := s.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte(key)}, nil) }, waybill.ImportOptions{})
				return err
			},
			"get": func(ctx context.Context) error { _, err := s.db.Get(ctx, []byte(key)); return err },
			"scan": func(ctx context.Context) (err error) {
				for _, err = range s.db.Scan(ctx, waybill.Prefix([]byte(key))) {
					if err != nil {
						break
					}
				}
				return err
			},
		} {
			err := call(s.within(20 * time.Second))
			require.Error(s.t, err, name)
			s.t.Log(name, err)
			assert.NotRegexp(s.t, "no node|no answer|not answer", err.Error(), name)
		}
	})
}

// I14: the part has keys on both sides of theirs.
func TestImportsAndRestoresOfOtherKeysGoOnBesideAStrandedPart(t *testing.T) {
	onStillStage(t, 5, func(s stage) {
		saved := waybill.Prefix([]byte("c"))
		require.NoError(s.t, s.put("c1"))
		_, err := s.db.Backup(s.within(patience), backupURL, waybill.BackupOptions{Span: &saved})
		require.NoError(s.t, err)
		key := s.strandPart("b")

		_, err = s.db.ImportRows(s.within(10*time.Second), func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte("d1")}, nil) }, waybill.ImportOptions{})
		require.NoError(s.t, err)
		_, err = s.db.Restore(s.within(10*time.Second), backupURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: &saved, IntoPrefix: []byte("e")})
		require.NoError(s.t, err)
		rows := 0
		for _, err := range s.db.Scan(s.within(time.Second), waybill.Between("d", "f")) {
			require.NoError(s.t, err)
			rows++
		}
		require.Equal(s.t, 2, rows)
		_, err = s.db.Get(s.within(2*time.Second), []byte(key))
		require.Error(s.t, err, "the part is still there")
	})
}

// X16: the import is large enough to split its range.
func TestLargeImportGoesOnBetweenTheKeysOfAStrandedPart(t *testing.T) {
	onPreparedStage(t, 5, func(s stage) { s.placeByHand(); s.limits.Ingest.MinSplitBytes = 8 << 10 }, func(s stage) {
		s.strandPart("b")
		_, err := s.db.ImportRows(s.within(20*time.Second), func(yield func(waybill.Row, error) bool) {
			for _, key := range numbered(200) {
				if !yield(waybill.Row{Key: []byte(key), Value: bytes.Repeat([]byte(rand.Text()), 10)}, nil) {
					return
				}
			}
		}, waybill.ImportOptions{})
		require.NoError(t, err)
		require.NotEqual(t, s.rangeOf("k000").ID, s.rangeOf("k199").ID)
	})
}

// X16: once the anchor is back, both halves have one outcome.
func TestSplitGoesOnBetweenTheKeysOfAStrandedPart(t *testing.T) {
	onStillStage(t, 5, func(s stage) {
		key := s.strandPart("b")
		require.NoError(t, s.db.Split(s.within(10*time.Second), []byte("d"), []byte("f")))
		_, err := s.db.Get(s.within(2*time.Second), []byte(key))
		require.Error(t, err, "the part is still there")
		s.node(4).start(0)
		s.node(5).start(0)
		value, err := s.db.Get(s.within(patience), []byte(key))
		require.NoError(t, err)
		_, err = s.db.Get(s.within(patience), []byte("b"))
		if len(value) == 0 {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, waybill.ErrNotFound)
		}
	})
}
