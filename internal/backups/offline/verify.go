package offline

import (
	"cmp"
	"context"
	"io"
	"sync"

	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// Verify reads back and checks all that is under the URL now, and that it has the links with the heads in expect.
// Unless watch is nil, it is told, one call at a time, how many bytes have been read.
func (r *Reader) Verify(ctx context.Context, expect []string, watch func(read uint64)) (archive.Report, error) {
	var expected [][]byte
	for _, head := range expect {
		parsed, err := chain.ParseHead(head)
		if err != nil {
			return archive.Report{}, err
		}
		expected = append(expected, parsed)
	}
	store := r.Store
	if watch != nil {
		store = &watchedStore{Store: store, watch: watch}
	}
	report, err := archive.Verify(ctx, store, expected...)
	return report, cmp.Or(err, r.incomplete)
}

type watchedStore struct {
	blob.Store
	mu    sync.Mutex
	read  uint64
	watch func(uint64)
}

func (s *watchedStore) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	if err := s.Store.CopyRange(ctx, name, off, n, to); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read += uint64(n)
	s.watch(s.read)
	return nil
}
