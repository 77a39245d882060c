package waybill

import (
	"context"
	"errors"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/offline"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// Archive reads the backups under a URL, with no cluster. It sees the links that were there when it was
// opened, gives the answers that a restore would, and is safe for concurrent use.
//
// In its methods a time may be Latest, and a nil span means all keys that any of the chains has.
type Archive struct {
	reader *offline.Reader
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
	reader, err := offline.Open(ctx, url, open)
	if err != nil {
		return nil, err
	}
	return &Archive{reader}, nil
}

// Links returns the links, oldest first. Those at or after a damaged manifest are left out.
func (a *Archive) Links() (links []Link) {
	for _, link := range a.reader.Catalog.Links() {
		links = append(links, newLink(link.Public(a.reader.PathOf)))
	}
	return links
}

// Damage returns what is wrong with the manifests, and what others have found wrong with the objects, or nil.
// Only Verify reads the objects.
func (a *Archive) Damage() (damage error) {
	for _, c := range a.reader.Catalog {
		damage = errors.Join(damage, c.KnownDamage())
	}
	return damage
}

// CutShort returns the damage that may hide the latest link, or nil. If there is any, none of Links passes for the latest.
func (a *Archive) CutShort() error { return a.reader.Catalog.CutShort() }

// Window is a period that includes both of its ends.
type Window struct{ Start, End Timestamp }

// Windows returns, in order, the periods in which a span can be read or restored. Times that need a link
// with known Damage are left out.
func (a *Archive) Windows(s *Span) ([]Window, error) {
	want, err := chain.Wanted(s.message())
	if err != nil {
		return nil, err
	}
	return newWindows(a.reader.Catalog.Restorable(want)), nil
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
	r, err := a.reader.Verify(ctx, o.Expect, o.Watch)
	return Verified{r.Links, r.Versions, r.Bytes, Timestamp(r.End), r.Head, strings.Join(r.Unproven, " ")}, err
}

// Events returns the events after a time that the backup holds, oldest first. If a manifest is lost or spoilt, it returns
// those that can be read, and [ErrDamaged].
func (a *Archive) Events(since Timestamp) (events []ClusterEvent, _ error) {
	all, missing := a.reader.Catalog.Events()
	for _, e := range all {
		if Timestamp(e.Timestamp) > since {
			events = append(events, ClusterEvent{Timestamp(e.Timestamp), e.Kind, e.Author, e.Message, int(e.Node)})
		}
	}
	return events, missing
}

// ImportState is what a backup knows of an import's outcome.
type ImportState string

// The states of an import.
const (
	ImportCommitted ImportState = "committed"
	ImportAborted   ImportState = "aborted"
	// ImportUndecided means that it had no outcome when the newest link was made.
	ImportUndecided ImportState = "undecided"
	// ImportNotCommitted is either of the last two. Links of the first release do not say which.
	ImportNotCommitted ImportState = "not_committed"
	// ImportPartial means that it committed, and that some ranges then lost their part of it, as in a recovery.
	ImportPartial ImportState = "partial"
	// ImportLost means that the cluster lost it. If it had committed, that is listed too, and its rows appear only in the chain that has that,
	// or only until a recovery undid them.
	ImportLost ImportState = "lost"
)

// ArchivedImport is an import, or a restore, that had begun to stage rows by the time of a backup.
type ArchivedImport struct {
	Job   JobID
	State ImportState
	// Timestamp is when it committed or was aborted.
	Timestamp Timestamp
	// Rows is how many rows it wrote or, unless it committed, had staged. It is nil if they were not counted, as
	// when the import was aborted before its input ended.
	Rows    *uint64
	Restore bool
}

// Imports returns the imports that the backup knows, in order of their decisions, and then the others. One is listed
// more than once if the cluster lost its commit or its abort. If a manifest is lost or spoilt, it returns those that the
// others show, whose states may be out of date, and [ErrDamaged].
func (a *Archive) Imports() ([]ArchivedImport, error) {
	known, missing := a.reader.Imports()
	var imports []ArchivedImport
	for _, imp := range known {
		imports = append(imports, ArchivedImport{JobID(imp.Job), ImportState(imp.State), Timestamp(imp.Timestamp), imp.Rows, imp.Restore})
	}
	return imports, missing
}
