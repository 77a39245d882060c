package waybill

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// Archive reads the backups under a URL, with no cluster. It sees the links that were there when it was
// opened, gives the answers that a restore would, and is safe for concurrent use.
//
// In its methods a time may be Latest, and a nil span means all keys that any of the chains has.
type Archive struct {
	// pathOf gives the path of a file in the bucket or directory.
	pathOf  func(name string) string
	store   blob.Store
	catalog chain.Catalog
	// open reaches the URLs that exports go to.
	open blob.Opener
	// incomplete says why a chain was cut short whose files may all be sound.
	incomplete error
}

// OpenArchive reads the manifests under an s3:// URL, or in the directory that a file:// URL names. It fails
// with ErrNotCovered if there is no backup. Credentials come from the standard AWS sources,
// and an encrypted backup's keys from the file that WAYBILL_BACKUP_KEY_FILE names.
func OpenArchive(ctx context.Context, url string) (*Archive, error) {
	return openArchive(ctx, url, blob.Open)
}

// OpenArchiveWithCerts is [OpenArchive] for a "waybill blob serve" that has TLS. The directory is as for [LoadCerts].
func OpenArchiveWithCerts(ctx context.Context, url, certsDir string) (*Archive, error) {
	certs, err := auth.Load(certsDir, auth.ClientName)
	if err != nil {
		return nil, err
	}
	return openArchive(ctx, url, blob.OpenWith(certs))
}

func openArchive(ctx context.Context, url string, open blob.Opener) (*Archive, error) {
	a, err := locateArchive(ctx, url, open)
	if err != nil {
		return nil, err
	}
	if a.catalog, err = archive.Load(ctx, a.store); err == nil && len(a.catalog) == 0 {
		err = archive.Exists(ctx, a.store)
	}
	if err != nil {
		return nil, err
	}
	a.open, a.incomplete = open, a.catalog.EndAtPromotion(blob.SaysNeverStandby(url))
	return a, nil
}

func locateArchive(ctx context.Context, url string, open blob.Opener) (*Archive, error) {
	if blob.IsDirectory(url) {
		store, err := archive.OpenDirectory(url, archive.KeyFile)
		return &Archive{pathOf: func(name string) string { return name }, store: store}, err
	}
	location, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	store, err := archive.Opener(open, archive.KeyFile)(ctx, url)
	return &Archive{pathOf: location.Key, store: store}, err
}

// Links returns the links, oldest first. Those at or after a damaged manifest are left out.
func (a *Archive) Links() (links []Link) {
	for _, link := range a.catalog.Links() {
		links = append(links, newLink(link.Public(a.pathOf)))
	}
	return links
}

// Damage returns what is wrong with the manifests, and what others have found wrong with the objects, or nil.
// Only Verify reads the objects.
func (a *Archive) Damage() (damage error) {
	for _, c := range a.catalog {
		damage = errors.Join(damage, c.KnownDamage())
	}
	return damage
}

// CutShort returns the damage that may hide the latest link, or nil. If there is any, none of Links passes for the latest.
func (a *Archive) CutShort() error { return a.catalog.CutShort() }

// Window is a period that includes both of its ends.
type Window struct{ Start, End Timestamp }

// Windows returns, in order, the periods in which a span can be read or restored. Times that need a link
// with known Damage are left out.
func (a *Archive) Windows(s *Span) ([]Window, error) {
	want, err := chain.Wanted(s.message())
	if err != nil {
		return nil, err
	}
	return newWindows(a.catalog.Restorable(want)), nil
}

func newWindows(messages []*api.Window) (windows []Window) {
	for _, w := range messages {
		windows = append(windows, Window{Timestamp(w.Start), Timestamp(w.End)})
	}
	return windows
}

// Verified says how much Verify read.
type Verified struct {
	Links           int
	Versions, Bytes uint64
	// End and Head are those of the newest link.
	End  Timestamp
	Head string
	// Unproven is empty if the expected heads prove all that reads up to their ends use. Otherwise it names, with spaces
	// between them, the manifests that they cannot prove, because an earlier release began their chains.
	Unproven string
}

// VerifyOptions shape a verification.
type VerifyOptions struct {
	// Expect is the [Link.Head] of links that the backup must have. Without, a chain that has lost all files of
	// its last links is a sound, shorter one.
	Expect []string
	// Watch, if set, is told, one call at a time, how many bytes have been read.
	Watch func(read uint64)
}

// Verify reads back and checks all that is under the URL now. Its error names any damage. If its credentials may
// write there, it leaves a note of each damaged link for later readers, and removes those of links that are mended.
func (a *Archive) Verify(ctx context.Context) (Verified, error) {
	return a.VerifyWith(ctx, VerifyOptions{})
}

// VerifyWatching is Verify that tells watch, one call at a time, how many bytes it has read.
func (a *Archive) VerifyWatching(ctx context.Context, watch func(read uint64)) (Verified, error) {
	return a.VerifyWith(ctx, VerifyOptions{Watch: watch})
}

// VerifyWith is Verify with options.
func (a *Archive) VerifyWith(ctx context.Context, o VerifyOptions) (Verified, error) {
	var expected [][]byte
	for _, head := range o.Expect {
		parsed, err := chain.ParseHead(head)
		if err != nil {
			return Verified{}, err
		}
		expected = append(expected, parsed)
	}
	store := a.store
	if o.Watch != nil {
		store = &watchedStore{Store: store, watch: o.Watch}
	}
	r, err := archive.Verify(ctx, store, expected...)
	return Verified{r.Links, r.Versions, r.Bytes, Timestamp(r.End), r.Head, strings.Join(r.Unproven, " ")}, cmp.Or(err, a.incomplete)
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
