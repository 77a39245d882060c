// Package blob reads and writes the immutable objects that backups and import files are kept in.
//
// A [Store] is one directory of a bucket, named by a URL such as s3://BUCKET/PATH. Object names are
// relative to that directory and use forward slashes.
//
// Callers decide what is safe from the code of an error, so the codes are part of the contract:
// NOT_FOUND means that the server answered and the object is surely absent, and UNAVAILABLE means
// that nothing is known. A write that fails with UNAVAILABLE may still have taken effect.
package blob

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"time"

	"github.com/tallowmere/waybill/api"
)

// Object describes one stored object.
type Object struct {
	Name string
	Size int64
	// Version changes whenever the name is given other content.
	Version string
}

// Store holds whole objects. A reader sees all of an object or none of it. A Store is safe for
// concurrent use, keeps no caller's slice, and needs no closing.
type Store interface {
	// Put durably stores an object, replacing any other of that name.
	Put(ctx context.Context, name string, data []byte) error
	// PutContent is Put for an object that is not in memory.
	PutContent(ctx context.Context, name string, content Content) error
	// PutIfAbsent is Put, but fails with ALREADY_EXISTS if the name is taken. Of several racing
	// calls, one stores its data. After a lost reply a caller can be told ALREADY_EXISTS about
	// its own write, and tells that case apart by reading the object.
	PutIfAbsent(ctx context.Context, name string, data []byte) error
	// Get returns a whole object.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetRange returns exactly n bytes from offset off. It fails with DAMAGED if the object ends
	// before them, and with INVALID unless off >= 0 and n > 0.
	GetRange(ctx context.Context, name string, off, n int64) ([]byte, error)
	// CopyRange is GetRange into the start of to, parts of which it may write several times.
	CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error
	// List yields the objects whose names start with prefix, in byte order. It ends after an error.
	// A folder's marker is no object.
	List(ctx context.Context, prefix string) iter.Seq2[Object, error]
	// Delete removes objects, in any order. Deleting an absent one succeeds.
	Delete(ctx context.Context, names ...string) error
	// Retentions returns what keeps each of some objects, in their order.
	Retentions(ctx context.Context, names ...string) ([]Retention, error)
	// Lock has the server keep the present version of each object until a time at least, whoever asks. Nothing undoes that.
	Lock(ctx context.Context, until time.Time, names ...string) error
}

// Opener returns the store that a URL names. [Open] is the real one.
type Opener func(ctx context.Context, url string) (Store, error)

// CheckName refuses an object name that servers would disagree about.
func CheckName(name string) error {
	if name == "." || !fs.ValidPath(name) {
		return api.Errorf(api.Code_INVALID, `invalid object name %q: it must be UTF-8 and have no empty, "." or ".." part`, name)
	}
	return nil
}

// CheckRange refuses the arguments that no object could satisfy in [Store.GetRange].
func CheckRange(off, n int64) error {
	if off < 0 || n <= 0 || off+n < 0 {
		return api.Errorf(api.Code_INVALID, "invalid byte range: %d bytes at offset %d", n, off)
	}
	return nil
}
