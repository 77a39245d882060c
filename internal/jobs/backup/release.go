package backup

import (
	"bytes"
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// noteWithin is how long a release waits for the storage to take its note.
const noteWithin = 10 * time.Second

// ReleaseBackup implements api.BackupsServer.
func (s *Service) ReleaseBackup(ctx context.Context, req *api.ReleaseBackupRequest) (*api.ReleaseBackupResponse, error) {
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	hold, err := readProtection(ctx, s.cfg.DB, location)
	// A link that has come since has renewed the hold, as it would have after the release.
	if err != nil || hold == nil || req.Head != nil && *req.Head != chain.FormatHead(hold.Head, hold.Key) {
		return &api.ReleaseBackupResponse{Released: hold != nil}, err
	}
	if err := s.tellStandbys(ctx, hold, req.NoStandby); err != nil {
		return nil, err
	}
	_, err = s.cfg.DB.Update(ctx, func(tx *kv.Tx) error {
		key, row, err := findRow(tx, protectionTable, location, true)
		p, err := systable.Decode[wire.Protection](row, err, protectionVersion)
		if p == nil || !bytes.Equal(p.Head, hold.Head) {
			return err
		}
		return tx.Delete(key)
	})
	return &api.ReleaseBackupResponse{Released: true}, err
}

// tellStandbys comes before the cluster stops looking for a fence at a URL. A standby that is not told would take its
// silence for its death, and leave a fence that nobody sees (S12).
func (s *Service) tellStandbys(ctx context.Context, hold *wire.Protection, noStandby bool) error {
	if looks, err := s.cfg.Has(ctx, protocol.Fences); !looks || len(hold.Head) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), noteWithin)
	defer cancel()
	store, err := s.cfg.Blobs(ctx, hold.Url)
	if err == nil {
		err = archive.NoteRelease(ctx, store, covered(hold))
	}
	if err == nil || noStandby {
		return nil
	}
	return api.Errorf(api.Code_REFUSED, "no note of the release can be left at the URL, so a standby of it could still take over, unseen: %v. "+
		"Try again once the storage is back or, if no standby of it will ever be promoted, add --no-standby", err)
}
