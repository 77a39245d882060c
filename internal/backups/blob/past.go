package blob

import (
	"context"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/waybill/api"
)

// past is a directory of a bucket with versions as it stood at [Location.StoredAt], by the server's clock. Nothing that was
// hidden, replaced or added since then shows. It can only be read.
type past struct {
	now *s3Store
	// versions has the ID of each name that has been found.
	versions sync.Map
}

// then returns the objects that had names with a prefix.
func (p *past) then(ctx context.Context, prefix string) (found map[string]minio.ObjectInfo, err error) {
	s := p.now
	err = s.retry(ctx, prefix, func() error {
		found = map[string]minio.ObjectInfo{}
		for info := range s.client.ListObjectsIter(ctx, s.loc.Bucket, minio.ListObjectsOptions{Prefix: s.loc.Key(prefix), Recursive: true, WithVersions: true}) {
			if info.Err != nil {
				return info.Err
			}
			// Of versions from one moment, the newest is listed first.
			name := strings.TrimPrefix(info.Key, s.loc.Key(""))
			if !info.LastModified.After(s.loc.StoredAt) && info.LastModified.After(found[name].LastModified) {
				found[name] = info
			}
		}
		return ctx.Err() // The library ends a cancelled listing as if it were complete.
	})
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(found, func(_ string, info minio.ObjectInfo) bool { return info.IsDeleteMarker || marksFolder(info) })
	for name, info := range found {
		p.versions.Store(name, info.VersionID)
	}
	return found, nil
}

func (p *past) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		found, err := p.then(ctx, prefix)
		if err != nil {
			yield(Object{}, err)
		}
		for _, name := range slices.Sorted(maps.Keys(found)) {
			if !yield(Object{Name: name, Size: found[name].Size, Version: found[name].ETag}, nil) {
				return
			}
		}
	}
}

// reader returns a store whose reads of name get the version of that time.
func (p *past) reader(ctx context.Context, name string) (*s3Store, error) {
	if _, known := p.versions.Load(name); !known {
		if _, err := p.then(ctx, name); err != nil {
			return nil, err
		}
	}
	id, existed := p.versions.Load(name)
	if !existed {
		return nil, api.Errorf(api.Code_NOT_FOUND, "%s does not exist", p.now.describe(name))
	}
	return &s3Store{server: p.now.server, loc: p.now.loc, version: id.(string)}, nil
}

func (p *past) Get(ctx context.Context, name string) ([]byte, error) {
	s, err := p.reader(ctx, name)
	if err != nil {
		return nil, err
	}
	return s.Get(ctx, name)
}

func (p *past) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	s, err := p.reader(ctx, name)
	if err != nil {
		return nil, err
	}
	return s.GetRange(ctx, name, off, n)
}

func (p *past) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	s, err := p.reader(ctx, name)
	if err != nil {
		return err
	}
	return s.CopyRange(ctx, name, off, n, to)
}

var errPast = api.Errorf(api.Code_REFUSED, "a URL with stored_at can only be read")

func (*past) Put(context.Context, string, []byte) error                  { return errPast }
func (*past) PutContent(context.Context, string, Content) error          { return errPast }
func (*past) PutIfAbsent(context.Context, string, []byte) error          { return errPast }
func (*past) Delete(context.Context, ...string) error                    { return errPast }
func (*past) Lock(context.Context, time.Time, ...string) error           { return errPast }
func (*past) Retentions(context.Context, ...string) ([]Retention, error) { return nil, errPast }
