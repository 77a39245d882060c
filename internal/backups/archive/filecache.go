package archive

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// fileCache keeps the small files of one URL for as long as listings show them unchanged. So short looks at a long backup add up.
type fileCache struct {
	// byName holds cachedFile values.
	byName sync.Map
}

type cachedFile struct {
	listed  blob.Object
	content []byte
}

// cachedStore is one look at a store through a fileCache.
type cachedStore struct {
	blob.Store
	cache *fileCache
	// number, unless empty, leaves all other chains out of listings.
	number string
	// listed holds a blob.Object by name.
	listed sync.Map
}

func (c *fileCache) over(store blob.Store, number string) *cachedStore {
	return &cachedStore{Store: store, cache: c, number: number}
}

func (s *cachedStore) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	if slices.Contains(chain.ListPrefixes, prefix) {
		prefix += s.number
	}
	return func(yield func(blob.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix) {
			if object.Version != "" {
				s.listed.Store(object.Name, object)
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

// Get returns content that the caller must not change.
func (s *cachedStore) Get(ctx context.Context, name string) ([]byte, error) {
	object, listed := s.listed.Load(name)
	if kept, ok := s.cache.byName.Load(name); ok && kept.(cachedFile).listed == object {
		return kept.(cachedFile).content, nil
	}
	content, err := s.Store.Get(ctx, name)
	if err == nil && listed {
		s.cache.byName.Store(name, cachedFile{object.(blob.Object), content})
	}
	return content, err
}

// forgetUnlisted drops the files that are gone, after a look at all chains.
func (s *cachedStore) forgetUnlisted() {
	for name := range s.cache.byName.Range {
		if _, listed := s.listed.Load(name); !listed {
			s.cache.byName.Delete(name)
		}
	}
}
