package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/jobs/fence"
)

// S12 and S13, in all of this file.

var switching = waybill.PromoteOptions{Mode: waybill.Switch}

func (s stage) tryPromote(o waybill.PromoteOptions) (waybill.Timestamp, error) {
	return s.db.PromoteStandby(s.within(3*fence.SwitchWithin), o)
}

func (s stage) requireRefused(o waybill.PromoteOptions, why string) {
	s.t.Helper()
	_, err := s.tryPromote(o)
	require.ErrorIs(s.t, err, waybill.ErrRefused)
	require.ErrorContains(s.t, err, why)
}

func (s stage) fenced() bool {
	status, err := s.db.Standby(s.within(patience))
	require.NoError(s.t, err)
	return status.Fenced
}

func TestSwitchLosesNoWriteAndStopsThemBriefly(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.withWriters(site, func(w *writers) {
			site.requireRefused(waybill.PromoteOptions{}, "--switch")
			site.requireRefused(waybill.PromoteOptions{AsApplied: true}, "--switch")
			w.awaitWrites(false)
			held := primary.holdImportOf("held")

			at := site.promote(switching)
			w.requireSwitched(at)
			require.True(t, site.fenced())
			before, after := w.acknowledged(false), w.acknowledged(true)
			pause := after[0].ended.Sub(before[len(before)-1].ended)
			t.Logf("writes stopped for %v", pause)
			require.Less(t, pause, 5*time.Second)
			require.Equal(t, at, site.promote(switching), "a repeat")
			require.Equal(t, at, site.promote(waybill.PromoteOptions{}))

			// A repeat gets its first outcome from either cluster, and nothing else gets any.
			own := before[slices.IndexFunc(before, func(a attempt) bool { return a.ownID })]
			require.Equal(t, own.at, primary.write(own.txn()))
			require.Equal(t, own.at, site.write(own.txn()))
			ctx := primary.within(patience)
			require.ErrorContains(t, errorOf(primary.db.CommitImport(ctx, held)), "takes no writes")
			for name, err := range map[string]error{
				"a failed condition": errorOf(primary.db.Exec(ctx, waybill.NewTxn().WithID("new").IfAbsent([]byte(own.keys()[1])).Put([]byte("a"), nil))),
				"a purge":            errorOf(primary.db.Purge(ctx, waybill.Prefix("a/"), waybill.PurgeOptions{})),
				"a revert":           errorOf(primary.db.Revert(ctx, waybill.Prefix("a/"), own.at)),
				"a restore":          errorOf(primary.db.Restore(ctx, standbyURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("~")})),
			} {
				require.ErrorIs(t, err, waybill.ErrReadOnly, name)
			}
			require.Equal(t, primary.fingerprint(0), site.fingerprint(at))
			require.Contains(t, strings.Join(primary.status().Notes, ""), "is fenced")
		})
	})
}

func errorOf[T any](_ T, err error) error { return err }

// switchStep is a point of a switch, at one of its writes to the storage.
type switchStep struct {
	// kind is that of the word. With link, it is the last word before a manifest.
	kind         chainpb.Word_Kind
	link, stored bool
}

// at holds the switch up at a step while a fault begins. The write then fails, if the fault says so.
func (w *writers) at(m switchStep, fault func() error) (await func()) {
	var last atomic.Int32
	var once atomic.Bool
	var running sync.WaitGroup
	reached, done := make(chan struct{}), make(chan error, 1)
	w.primary.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		var word chainpb.Word
		isWord := strings.HasPrefix(call.Name, archive.WordsPrefix) && chain.Decode(call.Data, &word) == nil
		if isWord {
			last.Store(int32(word.Kind))
		}
		isLink := call.Op == blobtest.OpPutIfAbsent && strings.HasPrefix(call.Name, chain.LinksPrefix)
		if (m.link && isLink || !m.link && isWord) && last.Load() == int32(m.kind) && call.Applied == m.stored && once.CompareAndSwap(false, true) {
			close(reached)
			select {
			case err := <-done:
				return err
			case <-ctx.Done():
				return blobtest.Unreachable()
			}
		}
		return w.primary.beforeBlob(ctx, call)
	})
	running.Go(func() {
		select {
		case <-reached:
			done <- fault()
		case <-time.After(patience):
			w.primary.fail("the switch has not come to %+v", m)
		}
	})
	return running.Wait
}

func (s stage) crashFor(d time.Duration, after *sync.WaitGroup, machines ...*machine) {
	for _, m := range machines {
		m.crash()
	}
	after.Go(func() {
		time.Sleep(d)
		for _, m := range machines {
			m.start(0)
		}
	})
}

// outlasts is longer than either side waits for the other.
const outlasts = fence.SwitchWithin + 10*time.Second

func TestSwitchLeavesOneWriterWhateverFailsAtAnyStep(t *testing.T) {
	moments := map[string]switchStep{
		"asked":       {kind: chainpb.Word_ASK, stored: true},
		"ordered":     {kind: chainpb.Word_SWITCH, stored: true},
		"last_link":   {kind: chainpb.Word_SWITCH, link: true},
		"offering":    {kind: chainpb.Word_STOPPED},
		"offered":     {kind: chainpb.Word_STOPPED, stored: true},
		"fencing":     {kind: chainpb.Word_FENCE},
		"fence_stays": {kind: chainpb.Word_FENCE, stored: true},
	}
	deny := func(s stage, after *sync.WaitGroup) {
		for _, m := range s.machines {
			m.process.denied.Store(true)
			after.Go(func() {
				time.Sleep(outlasts)
				m.process.denied.Store(false)
			})
		}
	}
	faults := map[string]func(w *writers, after *sync.WaitGroup){
		"one_node_of_each": func(w *writers, after *sync.WaitGroup) {
			w.primary.crashFor(20*time.Second, after, w.primary.node(1), w.site.node(1))
		},
		"primary_down": func(w *writers, after *sync.WaitGroup) {
			w.primary.crashFor(8*time.Second, after, w.primary.machines...)
		},
		"standby_down":    func(w *writers, after *sync.WaitGroup) { w.site.crashFor(outlasts, after, w.site.machines...) },
		"primary_cut_off": func(w *writers, after *sync.WaitGroup) { deny(w.primary, after) },
		"ordered_again": func(w *writers, after *sync.WaitGroup) {
			after.Go(func() { _, _ = w.site.tryPromote(switching) })
			time.Sleep(time.Second)
		},
	}
	for step, m := range moments {
		for name, fault := range faults {
			t.Run(step+"_"+name, func(t *testing.T) {
				onTwoSites(t, func(primary, site stage) {
					primary.withWriters(site, func(w *writers) {
						var after sync.WaitGroup
						begun := w.at(m, func() error {
							fault(w, &after)
							return blobtest.Unreachable()
						})
						at, err := site.tryPromote(switching)
						begun()
						after.Wait()
						t.Logf("the first order: %v", err)
						switch {
						case step == "fence_stays" && name == "standby_down":
							require.ErrorContains(t, err, "the order is over")
							w.requireNoPrimary()
						case errors.Is(err, waybill.ErrRefused):
							w.awaitWrites(false)
							require.Empty(t, w.acknowledged(true))
							fallthrough
						case err != nil:
							require.NoError(t, errors.Join(primary.awaitHealth(), site.awaitHealth()))
						}
						if err != nil {
							at = site.promote(switching)
						}
						w.requireSwitched(at)
					})
				})
			})
		}
	}
}

// The fence comes just after the primary has given up its wait.
func TestStandbyThatIsTooLateForItsSwitchDoesNotTakeOver(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.withWriters(site, func(w *writers) {
			var after sync.WaitGroup
			begun := w.at(switchStep{kind: chainpb.Word_STOPPED, stored: true}, func() error {
				site.crashFor(outlasts, &after, site.machines...)
				return nil
			})
			after.Go(func() { _, _ = site.tryPromote(switching) })
			begun()
			time.Sleep(fence.SwitchWithin / 2)
			require.ErrorIs(t, primary.put("early"), waybill.ErrReadOnly)
			require.Contains(t, strings.Join(primary.status().Notes, ""), "is switching")
			w.awaitWrites(false)
			after.Wait()
			site.awaitFollowing()
			w.awaitWrites(false)
			require.Empty(t, w.acknowledged(true))
			w.requireSwitched(site.promote(switching))
		})
	})
}

// An order for a lost primary takes the place of a switch whose caller has gone.
func TestSwitchIsCalledOffByAPlainOrder(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.withWriters(site, func(w *writers) {
			ctx, interrupt := context.WithCancel(site.within(patience))
			var refusal error
			begun := w.at(switchStep{kind: chainpb.Word_SWITCH, link: true}, func() error {
				interrupt()
				_, refusal = site.tryPromote(waybill.PromoteOptions{})
				return nil
			})
			require.Error(t, errorOf(site.db.PromoteStandby(ctx, switching)))
			begun()
			require.ErrorContains(t, refusal, "the primary lives")
			w.awaitWrites(false)
			time.Sleep(10 * time.Second)
			require.Empty(t, w.acknowledged(true))
			w.requireSwitched(site.promote(switching))
		})
	})
}

func (s stage) crashAll() (disks []*crashfs.FS) {
	for _, m := range s.machines {
		m.crash()
		disks = append(disks, m.copyDisk(newDice(1)))
	}
	return disks
}

func (s stage) startAll() {
	for _, m := range s.machines {
		m.start(0)
	}
}

// slowStorage keeps a cluster that does not wait for its first look from winning the race with a write.
func (s stage) slowStorage() {
	s.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if strings.HasPrefix(call.Name, archive.WordsPrefix) && !call.Applied {
			time.Sleep(600 * time.Millisecond)
		}
		return s.beforeBlob(ctx, call)
	})
}

func TestLostPrimaryTakesNoWriteOnItsReturnEvenFromOldDisks(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.withWriters(site, func(w *writers) {
			last := primary.link(waybill.BackupOptions{})
			disks := primary.crashAll()
			lost := time.Now()
			require.Equal(t, last.End, site.promote(waybill.PromoteOptions{}))
			require.True(t, site.fenced())
			site.requireRefused(switching, "may lack")
			primary.slowStorage()
			for range 2 {
				primary.startAll()
				require.NoError(t, await(func() error {
					if problems := strings.Join(primary.status().Problems, ""); !strings.Contains(problems, "is fenced") {
						return fmt.Errorf("status says %q", problems)
					}
					return nil
				}))
				require.ErrorIs(t, primary.put("late"), waybill.ErrReadOnly)
				time.Sleep(3 * time.Second)
				primary.crashAll()
				for i, m := range primary.machines {
					m.disk = disks[i].CrashClone(vfs.CrashCloneCfg{})
				}
			}
			// It has stored the fence, and needs the storage no more.
			primary.startAll()
			require.NoError(t, await(func() error { return errorOf(primary.db.Now(primary.within(patience))) }))
			time.Sleep(5 * time.Second)
			primary.crashAll()
			primary.cutOffStorage()
			primary.startAll()
			time.Sleep(15 * time.Second)
			require.ErrorIs(t, primary.put("late"), waybill.ErrReadOnly)
			for _, a := range w.acknowledged(false) {
				require.True(t, a.began.Before(lost), "the old primary has taken %s", a.name)
			}
		})
	})
}

func TestPrimaryThatWasCutOffFromTheStorageWritesOnUntilItSeesTheFence(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.withWriters(site, func(w *writers) {
			deny := func(denied bool) {
				for _, m := range primary.machines {
					m.process.denied.Store(denied)
				}
			}
			deny(true)
			time.Sleep(2 * fence.SwitchWithin)
			w.awaitWrites(false)
			site.requireRefused(switching, "does not answer")
			site.promote(waybill.PromoteOptions{})
			deny(false)
			time.Sleep(1500 * time.Millisecond)
			seen := time.Now()
			time.Sleep(5 * time.Second)
			for _, a := range w.acknowledged(false) {
				require.True(t, a.began.Before(seen), "the old primary has taken %s", a.name)
			}

			lifted, err := primary.db.Unfence(primary.within(patience))
			require.NoError(t, err)
			require.True(t, lifted)
			time.Sleep(5 * time.Second)
			w.awaitWrites(false)
		})
	})
}

func TestPrimaryStartsWhileItsStorageIsDown(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.link(waybill.BackupOptions{})
		site.follow()
		primary.cutOffStorage()
		primary.powerCut()
		require.NoError(t, await(func() error { return primary.put("k") }))
	})
}

func TestOnlyOneOfSeveralStandbysTakesOver(t *testing.T) {
	for name, url := range map[string]string{"one_url": standbyURL, "two_urls": standbyURL + "2"} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				rival := primary.secondSite(newDice(*stageSeed + 2<<32))
				defer rival.close()
				primary.withWriters(site, func(w *writers) {
					link, err := primary.db.Backup(primary.within(patience), url, waybill.BackupOptions{})
					require.NoError(t, err)
					require.NoError(t, errorOf(rival.db.StartStandby(rival.within(patience), url)))
					rival.awaitApplied(link.End)
					time.Sleep(5 * time.Second)
					var refusal error
					var racing sync.WaitGroup
					begun := w.at(switchStep{kind: chainpb.Word_SWITCH, link: true}, func() error {
						racing.Go(func() { _, refusal = rival.tryPromote(switching) })
						time.Sleep(3 * time.Second)
						return nil
					})
					at := site.promote(switching)
					begun()
					racing.Wait()
					require.ErrorIs(t, refusal, waybill.ErrRefused)
					w.requireSwitched(at)
					rival.requireRefused(waybill.PromoteOptions{}, "has taken over")
					require.ErrorIs(t, rival.put("k"), waybill.ErrReadOnly)
				})
			})
		})
	}
}

func TestDrillLeavesThePrimaryAlone(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.withWriters(site, func(w *writers) {
			site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
			require.False(t, site.fenced())
			time.Sleep(10 * time.Second)
			for _, a := range w.ended() {
				require.False(t, !a.onSite && a.err != nil, "%v", a.err)
			}
			require.NotContains(t, strings.Join(primary.status().Notes, ""), "promoted")
			for _, mode := range []waybill.PromoteMode{waybill.Takeover, waybill.Switch, waybill.Unfenced} {
				site.requireRefused(waybill.PromoteOptions{Mode: mode}, "--drill")
			}
		})
	})
}

func TestPromotionThatCannotFenceNeedsTheOperatorsWord(t *testing.T) {
	for name, prepare := range map[string]func(primary, site stage){
		"lost_storage": func(_, site stage) { site.cutOffStorage() },
		"only_pins": func(_, site stage) {
			site.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
				if call.Op == blobtest.OpPutIfAbsent && !strings.HasPrefix(call.Name, chain.PinsPrefix) {
					return waybill.ErrPermissionDenied
				}
				return nil
			})
		},
		"released": func(primary, _ stage) {
			require.NoError(t, errorOf(primary.db.ReleaseBackup(primary.within(patience), standbyURL)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				link := primary.link(waybill.BackupOptions{})
				site.follow()
				site.awaitApplied(link.End)
				prepare(primary, site)
				time.Sleep(5 * time.Second)
				site.requireRefused(waybill.PromoteOptions{AsApplied: true}, "--unfenced")
				require.Equal(t, link.End, site.promote(waybill.PromoteOptions{AsApplied: true, Mode: waybill.Unfenced}))
				require.False(t, site.fenced())
			})
		})
	}
}

func TestSwitchNeedsABackupOfAllKeys(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		link := primary.link(waybill.BackupOptions{Span: new(waybill.Prefix("a/"))})
		site.follow()
		site.awaitApplied(link.End)
		site.requireRefused(switching, "back up all keys")
		require.NoError(t, primary.put("z"))
		primary.link(waybill.BackupOptions{Span: &everything})
		site.requireTookOver(primary, site.promote(switching))
	})
}

func TestLooksAtTheStorageDoNotGrowWithTheCluster(t *testing.T) {
	onPreparedStage(t, 7, func(s stage) { s.bare = true }, func(primary stage) {
		site := primary.secondSite(newDice(*stageSeed + 1<<32))
		defer site.close()
		primary.link(waybill.BackupOptions{})
		site.follow()
		time.Sleep(10 * time.Second)
		var calls atomic.Int32
		primary.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
			if strings.HasPrefix(call.Name, archive.WordsPrefix) && !call.Applied {
				calls.Add(1)
			}
			return nil
		})
		time.Sleep(20 * time.Second)
		require.InDelta(t, 20*2*fence.Lookers, calls.Load(), 2*fence.Lookers)
	})
}
