package server

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/node/diskhealth"
	"github.com/tallowmere/waybill/internal/placement/slowness"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

var probeSlow = probe.New("server_node_found_slow")

// watchSpeed gives package slowness its readings, and tells the cluster of each new verdict.
func (inc *incarnation) watchSpeed(ctx context.Context) {
	judge, disk := slowness.NewJudge(inc.identity.Store), diskhealth.NewHealth()
	theft := slowness.Theft{Sum: inc.cfg.Stolen}
	var saturation diskhealth.Saturation
	for {
		began, cpu, wait := time.Now(), admin.CPUSeconds(), pace.Coarse(slowness.Look)
		if !pace.Sleep(ctx, wait) {
			return
		}
		took := time.Since(began)
		read := disk.Look(inc.faults.reads)
		inc.heedHangs(disk)
		inc.faults.saturated.Store(saturation.Look(inc.storage.engine.DiskWaits()))
		cold := inc.warming.Err() == nil
		if cold {
			read = 0 // Such a burst says nothing of the disk.
		}
		write, pulses := inc.liveness.Pulses()
		now := slowness.Reading{Write: write, Read: read, Late: took - wait, Cores: (admin.CPUSeconds() - cpu) / took.Seconds()}
		now.Stolen, now.Stalls = theft.Look(took, now.Cores), inc.store.Stalls()
		now.Ousted, now.MostCores, now.Loaded = inc.store.Ousted(), cores.Available(), inc.admission.Loaded()
		verdict, vitals := judge.Look(now, inc.peersOf(pulses))
		if cold && !verdict.Slow() {
			verdict, vitals.Slow = warmingVerdict, true
		}
		inc.liveness.SetSlow(verdict.Slow())
		inc.liveness.Tell(vitals)
		if verdict != inc.speed() {
			inc.verdict.Store(&verdict)
			inc.publish()
			inc.logVerdict(verdict, write, vitals)
		}
	}
}

func (inc *incarnation) speed() slowness.Verdict {
	return *cmp.Or(inc.verdict.Load(), &slowness.Verdict{})
}

func (inc *incarnation) peersOf(pulses []liveness.Pulse) []slowness.Peer {
	peers := make([]slowness.Peer, len(pulses))
	for i, p := range pulses {
		m := inc.members.Node(wire.NodeOf(p.Store))
		peers[i] = slowness.Peer{
			Store: p.Store, Incarnation: p.Incarnation, Heard: p.Heard, RoundTrip: p.RoundTrip,
			OtherZone: m != nil && m.Zone != inc.cfg.Zone, Draining: m != nil && member.Draining(inc.members.Policy(), m),
			InTouch: p.Request != nil, Write: time.Duration(p.Request.GetWriteTime()), Vitals: p.Request.GetVitals(),
		}
	}
	return peers
}

func (inc *incarnation) logVerdict(v slowness.Verdict, write time.Duration, own *wire.Vitals) {
	switch {
	case !v.Slow():
		inc.log.Info("this node is as quick as its peers, and takes leases")
	case !v.OnProbation || v.Cause == slowness.Relapses || v.Cause == slowness.Silences:
		probeSlow.Hit()
		inc.log.Warn("this node is much slower than its peers, or keeps failing, so it gives its leases away", "cause", v.Cause,
			"write", write, "read", time.Duration(own.ReadTime), "round_trip", time.Duration(own.RoundTrip), "timers_late", time.Duration(own.Lateness),
			"stolen_per_second", time.Duration(own.Stolen))
	}
}
