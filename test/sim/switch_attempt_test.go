package sim

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// S12 and S16, in all of this file. The tests follow the manual's steps, and the advice of errors and of `status`.

var lastWords = map[string]switchStep{"offer": {kind: chainpb.Word_STOPPED, stored: true}, "fence": {kind: chainpb.Word_FENCE, stored: true}}

func (s stage) awaitFollowing() {
	s.t.Helper()
	s.awaitStandby(func(status waybill.StandbyStatus) bool { return status.State == "following" })
}

func (s stage) denyStorage(denied bool) {
	for _, m := range s.machines {
		m.process.denied.Store(denied)
	}
}

func (s stage) unfence() {
	s.t.Helper()
	lifted, err := s.db.Unfence(s.within(patience))
	require.NoError(s.t, err)
	require.True(s.t, lifted)
}

func (s stage) awaitReport(text string) {
	s.t.Helper()
	require.NoError(s.t, await(func() error {
		status := s.status()
		if report := strings.Join(append(status.Problems, status.Notes...), "\n"); !strings.Contains(report, text) {
			return fmt.Errorf("status says %q", report)
		}
		return nil
	}))
}

// requireNoPrimary wants both clusters to say that neither takes writes.
func (w *writers) requireNoPrimary() {
	w.site.t.Helper()
	w.site.awaitReport("its primary may take none")
	w.primary.awaitReport("no cluster takes writes")
	require.ErrorIs(w.site.t, w.primary.put("none"), waybill.ErrReadOnly)
	require.Empty(w.site.t, w.acknowledged(true))
}

// requireOnlyPrimaryWrites waits for longer than any order lasts.
func (w *writers) requireOnlyPrimaryWrites() {
	w.site.t.Helper()
	time.Sleep(30 * time.Second)
	w.awaitWrites(false)
	require.Empty(w.site.t, w.acknowledged(true))
}

// loseStorageAt has a switch fail, and the operator unfence the primary. The storage is then back for the standby alone.
func (w *writers) loseStorageAt(step switchStep) {
	begun := w.at(step, func() error {
		w.primary.denyStorage(true)
		w.site.denyStorage(true)
		return blobtest.Unreachable()
	})
	require.ErrorIs(w.site.t, errorOf(w.site.tryPromote(switching)), waybill.ErrRefused)
	begun()
	w.site.awaitFollowing()
	w.primary.unfence()
	w.awaitWrites(false)
	w.site.denyStorage(false)
}

func TestOrderUsesNoWordOfAnEarlierOne(t *testing.T) {
	for name, step := range lastWords {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				primary.withWriters(site, func(w *writers) {
					w.loseStorageAt(step)
					site.requireRefused(switching, "If it is lost, promote without --switch")

					// The primary has the storage back in time to answer.
					refused := aside(func() error { return errorOf(site.tryPromote(waybill.PromoteOptions{})) })
					time.Sleep(time.Second)
					primary.denyStorage(false)
					require.ErrorIs(t, refused(), waybill.ErrRefused)
					w.awaitWrites(false)
					w.requireSwitched(site.promote(switching))
				})
			})
		})
	}
}

// A standby that has taken over and handed on says "following" too. Only the URL tells it from one that never took over.
func TestAdviceToUnfenceIsOnlyForAStandbyThatFollowsThisCluster(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		first := primary.link(waybill.BackupOptions{})
		site.follow()
		site.awaitApplied(first.End)
		site.promote(switching)
		primary.awaitReport("or names another cluster's backup, it has taken over, and this one must stay fenced")
		primary.awaitReport("If it still has this cluster's backup, " + standbyURL + ", no cluster takes writes")
		site.requireNoRejoin(standbyURL, "Only if no other cluster has taken over from this one since")
	})
}

func TestStandbyThatReturnsResumesNoOrder(t *testing.T) {
	for name, step := range lastWords {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				primary.withWriters(site, func(w *writers) {
					begun := w.at(step, func() error {
						primary.denyStorage(true)
						site.crashAll()
						return blobtest.Unreachable()
					})
					refused := aside(func() error { return errorOf(site.tryPromote(switching)) })
					begun()
					primary.unfence()
					w.awaitWrites(false)
					site.startAll()
					require.ErrorContains(t, refused(), "the order is over")
					site.awaitFollowing()
					primary.denyStorage(false)
					w.requireOnlyPrimaryWrites()
					require.NoError(t, site.awaitHealth())
					w.requireSwitched(site.promote(switching))
				})
			})
		})
	}
}

func TestOrderEndsSoonAfterItsCallerHasGone(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.withWriters(site, func(w *writers) {
			ctx, interrupt := context.WithCancel(site.within(patience))
			var state string
			begun := w.at(switchStep{kind: chainpb.Word_SWITCH, link: true}, func() error {
				interrupt()
				status, _ := site.db.Standby(site.within(patience))
				state = status.State
				time.Sleep(25 * time.Second)
				return nil
			})
			require.Error(t, errorOf(site.db.PromoteStandby(ctx, switching)))
			begun()
			require.Equal(t, "promoting", state, "an operator could take it that the primary may be unfenced")
			w.awaitWrites(false)
			site.awaitFollowing()
			require.Empty(t, w.acknowledged(true))
		})
	})
}

// stopWhenClosed stops the standby while it waits for its own times to begin, which is the last moment before it opens for writes.
func (w *writers) stopWhenClosed() {
	ctx, interrupt := context.WithCancel(w.site.within(patience))
	var stopping sync.WaitGroup
	begun := w.at(lastWords["fence"], func() error {
		stopping.Go(func() {
			time.Sleep(150 * time.Millisecond)
			w.site.crashAll()
			interrupt()
		})
		return nil
	})
	require.Error(w.site.t, errorOf(w.site.db.PromoteStandby(ctx, switching)))
	begun()
	stopping.Wait()
}

func TestPromotionThatIsBrokenOffAtItsEndWaitsForAnOrder(t *testing.T) {
	for name, goOn := range map[string]func(w *writers){
		"ordered_again": func(w *writers) {
			w.site.startAll()
			w.site.awaitReport("broken off just before the end")
			w.requireNoPrimary()
			w.requireSwitched(w.site.promote(switching))
		},
		"primary_lost": func(w *writers) {
			w.primary.crashAll()
			w.site.startAll()
			w.site.requireRefused(switching, "promote without --switch")
			w.site.promote(waybill.PromoteOptions{})
			w.primary.startAll()
			w.awaitWrites(true)
			require.ErrorIs(w.site.t, w.primary.put("late"), waybill.ErrReadOnly)
		},
		"unfenced": func(w *writers) {
			w.primary.unfence()
			w.site.startAll()
			w.site.awaitReport("broken off just before the end")
			w.requireOnlyPrimaryWrites()
			w.site.requireRefused(waybill.PromoteOptions{}, "the primary lives")
			w.site.requireRefused(switching, "--drill")
			w.stop()
			shared := w.site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
			require.Empty(w.site.t, w.site.rejoin(standbyURL))
			w.site.requireFollows(w.primary, standbyURL, shared)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				primary.withWriters(site, func(w *writers) {
					w.stopWhenClosed()
					goOn(w)
				})
			})
		})
	}
}

func TestPromotedClusterSaysThatItsFenceIsTakenBack(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.link(waybill.BackupOptions{})
		site.follow()
		site.promote(switching)
		primary.awaitReport("is fenced")
		require.True(t, site.fenced())
		primary.unfence()
		require.False(t, site.fenced())
		site.requireRefused(switching, "has been unfenced")
		site.rejoin(standbyURL)
	})
}
