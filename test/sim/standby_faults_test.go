package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
)

// withStandbyBehind gives a standby a fault, and then its primary one more link.
func withStandbyBehind(t *testing.T, fault func(site stage), check func(site stage, link waybill.Link)) {
	onStage(t, 1, func(s stage) {
		require.NoError(s.t, s.put("a"))
		first := s.link(waybill.BackupOptions{})
		site := s.secondSite(newDice(*stageSeed))
		defer site.close()
		site.follow()
		site.awaitApplied(first.End)
		fault(site)
		for i := range blockRows {
			_, err := s.db.Put(s.within(patience), blockKey(0, i), blockValue(0, i))
			require.NoError(s.t, err)
		}
		check(site, s.link(waybill.BackupOptions{}))
	})
}

func promotesAtOnce(site stage, link waybill.Link) {
	at, err := site.db.PromoteStandby(site.within(20*time.Second), waybill.PromoteOptions{Mode: waybill.Drill})
	require.NoError(site.t, err)
	require.Equal(site.t, link.End, at)
}

func TestStandbyThatCannotReadObjectsSaysSoAndRefusesItsPromotion(t *testing.T) {
	withStandbyBehind(t, func(site stage) {
		site.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			if call.Op == blobtest.OpGetRange {
				pace.Sleep(ctx, max(retry.PatienceOf(ctx), 5*time.Second)) // So long does a real store keep trying.
				return blobtest.Unreachable()
			}
			return nil
		})
	}, func(site stage, _ waybill.Link) {
		time.Sleep(namedWithin)
		require.Contains(site.t, strings.Join(site.status().Problems, " "), blobtest.Unreachable().Error())
		_, err := site.db.PromoteStandby(site.within(namedWithin), waybill.PromoteOptions{Mode: waybill.Drill})
		require.ErrorIs(site.t, err, waybill.ErrRefused)
	})
}

func TestStandbyDoesWithoutAPinThatItCannotWrite(t *testing.T) {
	withStandbyBehind(t, func(site stage) {
		site.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			if writes(call) {
				return hang(ctx, call)
			}
			return nil
		})
	}, promotesAtOnce)
}

func TestStandbyLeavesAnOwnerThatIsDeniedTheStorage(t *testing.T) {
	withStandbyBehind(t, func(site stage) { site.node(site.lastJob().Node).process.denied.Store(true) }, promotesAtOnce)
}

func TestCancelOfAStandbyIsRefused(t *testing.T) {
	withStandbyBehind(t, func(site stage) {
		for range 2 {
			_, err := site.db.CancelJob(site.within(10*time.Second), site.lastJob().ID)
			require.ErrorIs(site.t, err, waybill.ErrRefused)
		}
	}, promotesAtOnce)
}

func TestStandbyWhoseStorageHangsRefusesItsPromotionSoon(t *testing.T) {
	withStandbyBehind(t, func(site stage) {
		site.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			if call.Op == blobtest.OpGetRange {
				pace.Sleep(ctx, blob.AnswerWithin) // See TestCallThatHangsIsGivenUpAfterOneRequest.
				return blobtest.Unreachable()
			}
			return nil
		})
	}, func(site stage, _ waybill.Link) {
		promoted := aside(func() error {
			_, err := site.db.PromoteStandby(site.within(2*namedWithin), waybill.PromoteOptions{Mode: waybill.Drill})
			return err
		})
		time.Sleep(namedWithin)
		status, err := site.db.Standby(site.within(patience))
		require.NoError(site.t, err)
		require.ErrorIs(site.t, status.Problem, waybill.ErrUnavailable)
		require.ErrorIs(site.t, promoted(), waybill.ErrRefused, "the promotion was not refused in time")
	})
}
