package sim

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// S14 and S15, in all of this file.

// rejoinThrough begins a fault some time after the writes are saved, and repeats the order until the cluster follows. It returns the
// keys of the last file, and whether the first order was over before the fault.
func (s stage) rejoinThrough(url string, after time.Duration, fault func(stage)) (givenUp map[string]bool, missed bool) {
	s.t.Helper()
	var faulting sync.WaitGroup
	var once sync.Once
	var answered atomic.Bool
	var last []waybill.Row
	for tries := 1; ; tries++ {
		r, file, err := s.tryRejoin(url, func() error {
			once.Do(func() {
				faulting.Go(func() {
					time.Sleep(after)
					missed = answered.Load()
					fault(s)
				})
			})
			return nil
		})
		answered.Store(true)
		faulting.Wait()
		if file != nil {
			last = file
		}
		if err == nil {
			require.Len(s.t, last, int(r.GivenUp))
			break
		}
		s.t.Logf("order %d: %v", tries, err)
		require.Less(s.t, tries, 4)
		time.Sleep(5 * time.Second)
	}
	givenUp = map[string]bool{}
	for _, v := range last {
		givenUp[string(v.Key)] = true
	}
	return givenUp, missed
}

func (s stage) promoteThrough(o waybill.PromoteOptions, after time.Duration, fault func(stage)) {
	s.t.Helper()
	var faulting sync.WaitGroup
	faulting.Go(func() {
		time.Sleep(after)
		fault(s)
	})
	_, err := s.tryPromote(o)
	faulting.Wait()
	if err != nil {
		s.t.Logf("the first order: %v", err)
		time.Sleep(15 * time.Second)
		s.promote(o)
	}
}

// requireAccounted ends the writers. What was acknowledged must be in the serving cluster or have been given up, and never both.
func (w *writers) requireAccounted(serving stage, givenUp map[string]bool) {
	w.stop()
	t, has := serving.t, serving.keySet()
	for _, a := range w.ended() {
		for _, key := range a.keys() {
			require.False(t, has[key] && givenUp[key], "the write of %s has come back", key)
			require.False(t, a.err == nil && !has[key] && !givenUp[key], "the acknowledged write of %s is lost", key)
			require.False(t, errors.Is(a.err, waybill.ErrReadOnly) && (has[key] || givenUp[key]), "the refused write of %s has applied", key)
			require.Equal(t, has[a.keys()[0]], has[key], "%s has applied in part", a.name)
		}
	}
}

func TestLoadRunsThroughSwitchReturnDrillAndTakeover(t *testing.T) {
	for name, hit := range map[string]func(s stage){
		"one_node_and_storage": func(s stage) {
			s.node(1).crash()
			s.blobFaults.Add(1)
			time.Sleep(8 * time.Second)
			s.blobFaults.Add(-1)
			s.node(1).start(0)
		},
		"all_nodes": stage.powerCut,
	} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(a, b stage) {
				a.withWriters(b, func(w *writers) {
					// handOver switches, and has the old primary follow.
					handOver := func(from, to stage, url string) {
						to.promoteThrough(switching, 600*time.Millisecond, hit)
						w.awaitWrites(to.world == b.world)
						since := to.linkAt(url).Start
						givenUp, _ := from.rejoinThrough(url, 60*time.Millisecond, hit)
						require.Empty(t, givenUp, "a switch gives nothing up")
						shared, err := to.db.Standby(to.within(patience))
						require.NoError(t, err)
						require.Less(t, shared.Applied, since)
						from.requireFollows(to, url, shared.Applied)
					}
					handOver(a, b, secondURL)
					handOver(b, a, thirdURL)

					drilled := a.linkAt(thirdURL).End
					b.promoteThrough(waybill.PromoteOptions{Mode: waybill.Drill}, 300*time.Millisecond, hit)
					w.awaitWrites(true)
					givenUp, _ := b.rejoinThrough(thirdURL, 90*time.Millisecond, hit)
					require.NotEmpty(t, givenUp)
					b.requireFollows(a, thirdURL, drilled)

					w.awaitWrites(false)
					a.crashAll()
					b.promoteThrough(waybill.PromoteOptions{}, 5*time.Second, hit)
					w.awaitWrites(true)
					b.linkAt(fourthURL)
					a.startAll()
					lost, _ := a.rejoinThrough(fourthURL, 120*time.Millisecond, hit)
					require.NotEmpty(t, lost)
					for key := range lost {
						givenUp[key] = true
					}
					w.requireAccounted(b, givenUp)
					tookOver, err := b.db.Standby(b.within(patience))
					require.NoError(t, err)
					a.requireFollows(b, fourthURL, tookOver.Applied)
					require.NoError(t, errors.Join(a.awaitHealth(), b.awaitHealth()))
				})
			})
		})
	}
}

// Each drill's power cut comes a little later in its rejoin, until one comes after the end.
func TestRejoinOutlastsAPowerCutAtAnyMoment(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		require.NoError(t, site.db.Split(site.within(patience), []byte("r/300")))
		primary.fillRows("first")
		since := primary.link(waybill.BackupOptions{}).End
		site.follow()
		site.awaitApplied(since)
		for round, over := 0, false; !over; round++ {
			site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
			site.fillRows("")
			shipped := site.ship(10, "Riga", false)
			require.NoError(t, primary.put(fmt.Sprint("round ", round)))
			var givenUp map[string]bool
			givenUp, over = site.rejoinThrough(standbyURL, time.Duration(round)*20*time.Millisecond, stage.powerCut)
			require.Len(t, givenUp, 610)
			site.requireFollows(primary, standbyURL, since)
			job, err := site.db.Job(site.within(patience), shipped)
			require.NoError(t, err)
			require.NoError(t, job.Err, "bug 3160: the import was taken for one that ranges have lost")
			require.Less(t, round, 100)
		}
		require.NoError(t, site.awaitHealth())
	})
}
