package archive

import (
	"cmp"
	"context"
	"hash/crc32"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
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

// search returns the first answer other than that the file is absent.
func search(servers []blob.Store, read func(blob.Store) ([]byte, error)) (data []byte, err error) {
	for _, server := range servers {
		if data, err = read(server); !api.HasCode(err, api.Code_NOT_FOUND) {
			break
		}
	}
	return data, err
}

func (s striped) Delete(ctx context.Context, name string) error {
	for _, server := range s.homes(name) {
		if err := server.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (s striped) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	all := s[0].List(ctx, prefix)
	if n := min(len(prefix), len(chain.ObjectsPrefix)); prefix[:n] == chain.ObjectsPrefix[:n] {
		for _, server := range s[1:] {
			all = interleave(all, server.List(ctx, prefix))
		}
	}
	return all
}

// interleave joins two listings, and yields a name that both have once.
func interleave(a, b iter.Seq2[blob.Object, error]) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		next, stop := iter.Pull2(b)
		defer stop()
		other, failure, more := next()
		for object, err := range a {
			for ; err == nil && more && failure == nil && other.Name <= object.Name; other, failure, more = next() {
				if other.Name != object.Name && !yield(other, nil) {
					return
				}
			}
			if err = cmp.Or(err, failure); !yield(object, err) || err != nil {
				return
			}
		}
		for more && yield(other, failure) {
			other, failure, more = next()
		}
	}
}
