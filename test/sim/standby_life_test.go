package sim

import (
	"context"
	"errors"
	"iter"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

const ownURL = "s3://backups/own"

func (s stage) ownLink() waybill.Link {
	s.t.Helper()
	link, err := s.db.Backup(s.within(patience), ownURL, waybill.BackupOptions{})
	require.NoError(s.t, err)
	return link
}

// requireOwnBackupRestores makes a link, and has another cluster read its state.
func (s stage) requireOwnBackupRestores(other stage) waybill.Link {
	s.t.Helper()
	link := s.ownLink()
	const into = "restored/"
	_, err := other.db.Restore(other.within(patience), ownURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte(into)})
	require.NoError(s.t, err)
	valuesOf := func(rows iter.Seq2[waybill.Row, error]) map[string]string {
		values := map[string]string{}
		for row, err := range rows {
			require.NoError(s.t, err)
			values[strings.TrimPrefix(string(row.Key), into)] = string(row.Value)
		}
		return values
	}
	require.Equal(s.t, valuesOf(s.db.AsOf(link.End).Scan(s.within(patience), everything)), valuesOf(other.db.Scan(other.within(patience), waybill.Prefix(into))))
	return link
}

// B10.
func TestChainOfAnEmptyClusterDoesNotGoOnAfterItsPromotion(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		primary.link(waybill.BackupOptions{})
		site.ownLink()
		site.follow()
		site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
		own := site.write(waybill.NewTxn().Put([]byte("own"), nil))

		link := site.requireOwnBackupRestores(primary)
		require.Contains(t, link.Reason, "as a standby")
		require.Less(t, link.Start, own)
		next := site.ownLink()
		require.Equal(t, [2]uint32{2, 1}, [2]uint32{next.Chain, next.Link})
	})
}

// holdManifest keeps a link from being published until release is called. sent is closed once it waits.
func (s stage) holdManifest(id chain.ID) (sent chan struct{}, release func()) {
	sent, arrives := make(chan struct{}), make(chan struct{})
	send := sync.OnceFunc(func() { close(sent) })
	s.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPutIfAbsent && call.Name == id.ManifestName() {
			send()
			<-arrives
		}
		return s.beforeBlob(ctx, call)
	})
	return sent, sync.OnceFunc(func() { close(arrives) })
}

// The old chain gets a link while the next one's full backup is made, and so ends later.
func TestStandbyReachesTheEndOfAnEarlierChain(t *testing.T) {
	for name, promoteAtOnce := range map[string]bool{"for its promotion": true, "while it follows": false} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				require.NoError(t, primary.put("cancelled"))
				first := primary.link(waybill.BackupOptions{}).End
				site.follow()
				site.awaitApplied(first)
				mend := site.cutOffStorage()

				sent, release := primary.holdManifest(chain.ID{Chain: 2})
				defer release()
				full, err := primary.db.StartBackup(primary.within(patience), standbyURL, waybill.BackupOptions{Full: true})
				require.NoError(t, err)
				<-sent
				primary.write(waybill.NewTxn().Delete([]byte("cancelled")))
				primary.fillRows("late")
				last := primary.link(waybill.BackupOptions{})
				release()
				_, err = primary.db.WaitBackup(primary.within(patience), full, nil)
				require.NoError(t, err)
				require.EqualValues(t, 1, last.Chain)

				mend()
				if !promoteAtOnce {
					site.awaitApplied(last.End)
				}
				require.Equal(t, last.End, site.promote(waybill.PromoteOptions{Mode: waybill.Drill}))
				site.requireTookOver(primary, last.End)
			})
		})
	}
}

func TestOrderToAPromotedStandbySucceedsOnlyIfItsTermsAreMet(t *testing.T) {
	for name, asApplied := range map[string]bool{"after a planned switch": false, "after a promotion as applied": true} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				expect := func(l waybill.Link) waybill.PromoteOptions {
					return waybill.PromoteOptions{Mode: waybill.Drill, Expect: []string{l.Head}}
				}
				early, applied := primary.link(waybill.BackupOptions{}), primary.link(waybill.BackupOptions{})
				site.follow()
				site.awaitApplied(applied.End)
				order := expect(applied)
				if asApplied {
					order = waybill.PromoteOptions{Mode: waybill.Drill, AsApplied: true}
				}
				site.promote(order)
				require.NoError(t, primary.put("late"))
				late := primary.link(waybill.BackupOptions{})

				_, err := site.db.PromoteStandby(site.within(patience), expect(late))
				require.ErrorIs(t, err, waybill.ErrRefused)
				require.Equal(t, applied.End, site.promote(expect(early)))
				_, err = site.db.PromoteStandby(site.within(patience), waybill.PromoteOptions{Mode: waybill.Drill})
				require.Equal(t, asApplied, errors.Is(err, waybill.ErrRefused), err)

				site.cutOffStorage()
				require.Equal(t, applied.End, site.promote(order), "a repeat needs no storage")
			})
		})
	}
}

// S10.
func TestPromotionRefusesAnExpectedHeadOfLostHistory(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.link(waybill.BackupOptions{})
		putBack := primary.copyRunning(1, 2, 3)
		require.NoError(t, primary.put("lost"))
		lost := primary.link(waybill.BackupOptions{})
		putBack()
		require.NoError(t, primary.awaitPutBack())
		kept := primary.link(waybill.BackupOptions{})
		primary.link(waybill.BackupOptions{Full: true})
		site.follow()

		_, err := site.db.PromoteStandby(site.within(patience), waybill.PromoteOptions{Mode: waybill.Drill, Expect: []string{lost.Head}})
		require.ErrorIs(t, err, waybill.ErrRefused)
		site.promote(waybill.PromoteOptions{Mode: waybill.Drill, Expect: []string{kept.Head}})
	})
}

// S10. A narrow chain gets a link while a wider one's full backup is made, and so ends later.
func TestPromotionLeavesOutNoKeysOfAChainThatEndsEarlier(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.write(waybill.NewTxn().Put([]byte("narrow"), nil).Put([]byte("wide"), nil))
		primary.link(waybill.BackupOptions{Span: new(waybill.Prefix("narrow"))})
		site.follow()
		sent, release := primary.holdManifest(chain.ID{Chain: 2})
		defer release()
		full, err := primary.db.StartBackup(primary.within(patience), standbyURL, waybill.BackupOptions{Full: true})
		require.NoError(t, err)
		<-sent
		site.awaitApplied(primary.link(waybill.BackupOptions{}).End)
		release()
		_, err = primary.db.WaitBackup(primary.within(patience), full, nil)
		require.NoError(t, err)

		_, err = site.db.PromoteStandby(site.within(patience), waybill.PromoteOptions{Mode: waybill.Drill})
		require.ErrorIs(t, err, waybill.ErrRefused)
		primary.link(waybill.BackupOptions{})
		site.requireTookOver(primary, site.promote(waybill.PromoteOptions{Mode: waybill.Drill}))
	})
}
