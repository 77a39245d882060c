package archive

import (
	"context"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// striped spreads objects over several servers, and keeps all other files on the first, whose
// put-if-absent alone orders the links (B3). An object's name says where it is written and where a
// reader looks first. It is absent only once every server has said so, so servers can be added, and
// objects moved between them.
type striped []blob.Store

// homes returns the servers that may hold a file, the likeliest first.
func (s striped) homes(name string) []blob.Store {
	if !holdsBlocks(name) {
		return s[:1]
	}
	first := crc32.ChecksumIEEE([]byte(name)) % uint32(len(s))
	return append(s[first:len(s):len(s)], s[:first]...)
}

func (s striped) Put(ctx context.Context, name string, data []byte) error {
	return s.homes(name)[0].Put(ctx, name, data)
}

func (s striped) PutContent(ctx context.Context, name string, content blob.Content) error {
	return s.homes(name)[0].PutContent(ctx, name, content)
}

func (s striped) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return s.homes(name)[0].PutIfAbsent(ctx, name, data)
}

func (s striped) Get(ctx context.Context, name string) ([]byte, error) {
	read := func(server blob.Store) ([]byte, error) { return server.Get(ctx, name) }
	data, err := search(s.homes(name), read)
	if name != chain.OwnerName || !api.HasCode(err, api.Code_NOT_FOUND) {
		return data, err
	}
	// With its endpoints in another order, a URL would pass for unused.
	if _, err = search(s[1:], read); err == nil {
		err = api.Errorf(api.Code_REFUSED, "the manifests of this backup are on another of its servers: name that endpoint first")
	}
	return nil, err
}

func (s striped) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	return search(s.homes(name), func(server blob.Store) ([]byte, error) { return server.GetRange(ctx, name, off, n) })
}

func (s striped) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	_, err := search(s.homes(name), func(server blob.Store) ([]byte, error) { return nil, server.CopyRange(ctx, name, off, n, to) })
	return err
}

// search returns the first answer other than that the file is absent.
func search(servers []blob.Store, read func(blob.Store) ([]byte, error)) (data []byte, err error) {
	for _, server := range servers {
		if data, err = read(server); !api.HasCode(err, api.Code_NOT_FOUND) {
			break
		}
	}
	return data, err
}

func (s striped) Delete(ctx context.Context, names ...string) error {
	if err := s[0].Delete(ctx, names...); err != nil {
		return err
	}
	objects := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !holdsBlocks(name) })
	return inParallel(ctx, s[1:], func(ctx context.Context, server blob.Store) error { return server.Delete(ctx, objects...) })
}

// Retentions gives for each file the most that any server which may hold it says.
func (s striped) Retentions(ctx context.Context, names ...string) ([]blob.Retention, error) {
	found, err := s[0].Retentions(ctx, names...)
	objects := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !holdsBlocks(name) })
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	return found, inParallel(ctx, s[1:], func(ctx context.Context, server blob.Store) error {
		more, err := server.Retentions(ctx, objects...)
		mu.Lock()
		defer mu.Unlock()
		for i, name := range names {
			if err == nil && holdsBlocks(name) {
				found[i].Versioned = found[i].Versioned || more[0].Versioned
				if more[0].LockedUntil.After(found[i].LockedUntil) {
					found[i].LockedUntil = more[0].LockedUntil
				}
				more = more[1:]
			}
		}
		return err
	})
}

func (s striped) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	if n := min(len(prefix), len(chain.ObjectsPrefix)); prefix[:n] != chain.ObjectsPrefix[:n] {
		return s[0].List(ctx, prefix)
	}
	return func(yield func(blob.Object, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		listings, names := make([]listing, len(s)), make([][]byte, len(s))
		var first panics.Group
		for i, server := range s {
			next, stop := iter.Pull2(server.List(ctx, prefix))
			defer stop()
			listings[i].next = next
			// One after another, a hundred servers would take a second to say that they have nothing.
			first.Go(func() error {
				names[i] = listings[i].advance()
				return listings[i].err
			})
		}
		if err := first.Wait(); err != nil {
			yield(blob.Object{}, err)
			return
		}
		order, last := newTournament(names), ""
		for i, more := order.winner(); more; i, more = order.winner() {
			l := &listings[i]
			if l.at.Name != last && !yield(l.at, nil) {
				return
			}
			last = l.at.Name
			next := l.advance()
			order.replace(next, keys.Shared(names[i], next))
			if l.err != nil {
				yield(blob.Object{}, l.err)
				return
			}
		}
	}
}

// listing is the position in one server's.
type listing struct {
	next func() (blob.Object, error, bool)
	at   blob.Object
	err  error
}

// advance returns the next name, or nil at the end or after an error.
func (l *listing) advance() []byte {
	var more bool
	if l.at, l.err, more = l.next(); !more || l.err != nil {
		return nil
	}
	return []byte(l.at.Name)
}

// serversOf returns how many requests it takes to list a few of a store's objects.
func serversOf(store blob.Store) int {
	switch s := store.(type) {
	case striped:
		return len(s)
	case encrypted:
		return serversOf(s.Store)
	}
	return 1
}
