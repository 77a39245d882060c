package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// spellTime is how long a spell lasts before the other faults begin, which is enough for placement to answer it.
const spellTime = 10 * time.Second

// spell is harm that the cluster has to live with. It returns after spellTime, and the harm goes on until heal is called.
type spell func(w *world, m *machine) (heal func())

// addMachine makes a machine with an empty disk, and does not start it.
func (w *world) addMachine() *machine {
	m := &machine{world: w, address: address(fmt.Sprintf("n%d:1", len(w.machines)+1)), disk: crashfs.New()}
	m.syncTime.Store(int64(2 * time.Millisecond))
	w.machines, w.addresses = append(w.machines, m), append(w.addresses, m.address)
	return m
}

// dealZones puts nodes 1, 4, 7 and so on in zone "a", and the others likewise in "b" and "c".
func (w *world) dealZones() {
	for i, m := range w.machines {
		m.zone = string(rune('a' + i%3))
	}
}

func (w *world) anySpell(d dice) (heal func()) {
	return oneOf[spell](d, (*world).slowLink, (*world).slowWrites, (*world).flap, (*world).loseZone,
		(*world).loseZoneOfCrowdedDisks, (*world).denyStorage, (*world).halveCores, (*world).scanHeavily)(w, oneOf(d, w.machines...))
}

func (w *world) slowLink(m *machine) (heal func()) {
	w.logf("%s has a slow link", m.address)
	defer time.Sleep(spellTime)
	return w.network.alter(w.pathsOf(m), func(p path, sign int) { w.network.distances[p] += time.Duration(sign) * 30 * time.Millisecond })
}

func (w *world) slowWrites(m *machine) (heal func()) {
	const longer = int64(1200 * time.Millisecond)
	w.logf("%s has a slow disk", m.address)
	m.syncTime.Add(longer)
	time.Sleep(spellTime)
	return func() { m.syncTime.Add(-longer) }
}

func (w *world) flap(m *machine) (heal func()) {
	for range 2 {
		m.crash()
		time.Sleep(spellTime / 10)
		m.start(0)
		time.Sleep(spellTime * 4 / 10)
	}
	return func() {}
}

// loseZone brings the zone back at the end, so that the other faults meet its return.
func (w *world) loseZone(of *machine) (heal func()) {
	for _, m := range w.machines {
		if m.zone == of.zone {
			m.crash()
			defer m.start(0)
		}
	}
	time.Sleep(spellTime)
	return func() {}
}

// loseZoneOfCrowdedDisks keeps the zone away for longer than dead_after. The disks stay crowded after its return.
func (w *world) loseZoneOfCrowdedDisks(of *machine) (heal func()) {
	crowd := func(on bool) {
		for _, m := range w.machines {
			m.crowded.Store(on)
		}
	}
	w.logf("all disks are crowded")
	w.setForSpell("dead_after", "5s")
	crowd(true)
	w.loseZone(of)
	return func() { crowd(false) }
}

func (w *world) denyStorage(m *machine) (heal func()) {
	w.logf("the blob server refuses %s", m.address)
	return suffer(&m.denied)
}

// halveCores only changes what the node says of itself, since no simulated work takes time.
func (w *world) halveCores(m *machine) (heal func()) {
	w.logf("%s has half the others' cores", m.address)
	return suffer(&m.weak)
}

func suffer(harm *atomic.Bool) (heal func()) {
	harm.Store(true)
	time.Sleep(spellTime)
	return func() { harm.Store(false) }
}

// scanHeavily reads all the workload's rows, too seldom for the number of requests to split a range.
func (w *world) scanHeavily(*machine) (heal func()) {
	w.logf("the rows are scanned heavily")
	w.setForSpell("split_load", "20")
	ctx, stop := context.WithCancel(context.Background())
	w.tasks.Go(func() {
		pace.Every(ctx, 100*time.Millisecond, func() {
			for _, err := range w.clients[0].Scan(ctx, waybill.Prefix([]byte(prefix))) {
				if err != nil {
					w.logf("a heavy scan: %v", err)
				}
			}
		})
	})
	time.Sleep(spellTime)
	return stop
}

// setForSpell must succeed, since no fault has begun.
func (w *world) setForSpell(name, value string) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if _, err := w.clients[0].SetSetting(ctx, name, value); err != nil {
		w.fail("setting %s: %v", name, err)
	}
}
