package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// maxExamples bounds the ranges or nodes that are named for one problem.
const maxExamples = 3

// findings is what Status learned, before it is put into words.
type findings struct {
	nodes      []*api.Node
	ranges     []*wire.Route
	rangesErr  error
	jobs       []*api.Job
	backups    []*backup.Health
	mismatches []string
	purges     []string
	standby    *api.StandbyStatus
	stop       *wire.Stop
	tablesErr  error
	now        hlc.Timestamp
	jumps      *hlc.Jumps
	policy     *wire.Policy
	settings   policy.Values
	placement  func() *balance.Cluster
	voters     balance.Voters
	// instead says, by node, what runs at the address of a member whose store does not answer.
	instead map[uint32]string
	lookups []string
	// members count for the lease, and heard are those of them whose news is recent enough.
	heard, members int
}

// Status implements api.Admin.
func (s *Service) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	leave, err := s.visits.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	f := findings{now: s.router.Time(), jumps: s.cfg.Members.Jumps, settings: s.cfg.Defaults.With(s.cfg.Members.Policy()), placement: sync.OnceValue(s.cfg.Placement)}
	f.policy = s.cfg.Members.Policy()
	f.heard, f.members = s.cfg.Members.Attendance()
	var wg sync.WaitGroup
	wg.Go(func() {
		f.nodes = s.nodes(ctx)
		f.instead, f.lookups = s.findInstead(ctx, f.nodes), s.noteLookups(f.nodes)
	})
	wg.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, describeTimeout)
		defer cancel()
		if f.jobs, f.tablesErr = s.cfg.Unfinished(ctx); f.tablesErr == nil {
			f.backups, f.tablesErr = s.cfg.Backups(ctx)
		}
		if f.tablesErr == nil {
			f.mismatches, f.tablesErr = s.cfg.Mismatches(ctx)
		}
		if f.tablesErr == nil {
			f.purges, f.tablesErr = s.cfg.Purges(ctx)
		}
		if f.tablesErr == nil {
			_, f.tablesErr = s.readPolicy(ctx) // Gossip may not have brought a number of replicas that was just set.
		}
		if f.tablesErr == nil && slices.ContainsFunc(f.jobs, func(j *api.Job) bool { return j.Kind == api.KindStandby }) {
			f.standby, f.tablesErr = s.cfg.Standby(ctx)
		}
	})
	f.rangesErr = s.visitRanges(ctx, keys.All, func(r *wire.Route) error {
		f.ranges = append(f.ranges, r)
		return nil
	})
	wg.Wait()
	f.stop, f.voters = s.cfg.Members.Policy().GetStop(), s.voters()
	if f.judge().NodeMayStop {
		// The ranges may have taken seconds, in which a node that had answered can find that its disk is old.
		// Operators take the next disk away on this verdict.
		f.nodes = s.nodes(ctx)
	}
	s.resolveDoubts(ctx, &f)
	status := f.judge()
	noteUpgrade(report{status}, s.cfg.Members)
	status.Cluster = ClusterName(s.cfg.Members.Cluster())
	return status, ctx.Err()
}

// ClusterName returns a cluster's ID as users see it.
func ClusterName(id uint64) string { return fmt.Sprintf("%016x", id) }

// report collects sentences.
type report struct{ *api.StatusResponse }

func (r report) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

func (r report) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

func (f findings) judge() *api.StatusResponse {
	r := report{&api.StatusResponse{Nodes: f.nodes, Ranges: uint32(len(f.ranges))}}
	f.judgeAwaited(r)
	f.judgeZones(r)
	f.judgeSilence(r)
	r.Notes = append(r.Notes, f.lookups...)
	f.judgeServing(r)
	f.judgeRecovery(r)
	f.judgeNodes(r)
	f.judgeUnguarded(r)
	f.judgeClocks(r)
	f.judgeAges(r)
	f.judgeCertificates(r)
	harmless := f.judgeRanges(r)
	f.judgeWithheld(r)
	f.judgeCurrent(r)
	f.judgeSharedZones(r)
	f.noteFiveVoters(r)
	f.noteLeaseZones(r)
	r.Problems = append(r.Problems, f.mismatches...)
	r.NodeMayStop = len(r.Problems) == harmless && f.tablesErr == nil
	// What follows is no reason to keep a node running, and a restart may be its cure.
	f.judgeBackups(r)
	f.judgeRoom(r)
	f.judgePurges(r)
	f.judgeStandby(r)
	f.judgeStop(r)
	f.judgeJobs(r)
	return r.StatusResponse
}

// judgeSilence names a lost zone's nodes last, and with no advice of their own: any other is the one to start at once.
func (f findings) judgeSilence(r report) {
	var apart, inZones []*api.Node
	lost := f.lostZones()
	for _, n := range f.nodes {
		silentNeighbour := func(other *api.Node) bool { return other != n && !other.Live && other.Zone == n.Zone }
		switch {
		case n.Live:
		case f.instead[n.Id] != "":
			r.problem("Node %d at %s %s.", n.Id, n.Address, f.instead[n.Id])
		case slices.Contains(lost, n.Zone) && slices.ContainsFunc(f.nodes, silentNeighbour):
			inZones = append(inZones, n)
		default:
			apart = append(apart, n)
		}
	}
	silent := slices.Concat(apart, inZones)
	for i, n := range silent[:min(len(silent), maxExamples)] {
		if i >= len(apart) {
			r.problem("Node %d at %s does not answer. It is in zone %q, which is down.", n.Id, n.Address, n.Zone)
			continue
		}
		r.problem("Node %d at %s does not answer. Start it again, with an empty store if its disk is lost, "+
			"or remove it with 'waybill node decommission %[1]d'. If it is running, see its log.", n.Id, n.Address)
		f.notePatience(r, n)
	}
	if len(silent) > maxExamples {
		var cause string
		if len(apart) > maxExamples {
			cause = " So many point to the network or to overload."
		}
		r.problem("In all, %d of %d nodes do not answer: see 'waybill node list'.%s", len(silent), len(f.nodes), cause)
	}
}

func (f findings) judgeNodes(r report) {
	for _, n := range f.nodes {
		if !n.Live {
			continue
		}
		if n.DiskFull {
			r.problem("Node %d's disk is %d%% full, so it refuses writes and imports. Free some space.",
				n.Id, 100*n.DiskUsedBytes/max(n.DiskTotalBytes, 1))
		} else if storeOf(n).Crowded() {
			r.note("Node %d's disk is %d%% full, so it has little or no room for the replicas of a node that is lost. Add nodes.",
				n.Id, 100*n.DiskUsedBytes/max(n.DiskTotalBytes, 1))
		}
		switch {
		case n.DiskFault != "" && !n.DiskSlow:
			r.problem("Node %d's disk has a fault: %s.", n.Id, n.DiskFault)
		case n.DiskFault != "":
			r.problem("Node %d's disk has a fault: %s. It gives its leases away meanwhile.", n.Id, n.DiskFault)
		case n.Slow || n.DiskSlow:
			f.judgeSlow(r, n)
		}
		if n.DiskSaturated {
			r.note("Node %d's disk is saturated, so reads of rows that are not cached wait for it. Give it more reads a second or more memory, or add nodes.", n.Id)
		}
		if len(n.AsidesInTheWay) > 0 {
			r.note("Node %d has less room left than its earlier stores take, and may be unable to fill up again: %s. Move them to another disk.",
				n.Id, strings.Join(n.AsidesInTheWay, ", "))
		}
		if len(n.AsidesToKeep) > 0 {
			r.note("Node %d has earlier stores that may hold writes that no node has, as after 'node abandon' or 'recover': %s. "+
				"Move them elsewhere, and keep them until you know that nothing is missing.", n.Id, strings.Join(n.AsidesToKeep, ", "))
		}
		if n.ClockBad {
			r.problem("Node %d's clock is too far from the others', so it does not serve. Bring it within %v.", n.Id, hlc.MaxOffset)
		}
		if n.Decommissioning {
			r.note("Node %d is being decommissioned, and has %s left. 'waybill node decommission %[1]d' finishes that.", n.Id, count(int(n.Replicas), "replica"))
		} else if n.Draining {
			r.note("Node %d is draining, and holds %s. 'waybill node undrain %[1]d' ends that.", n.Id, count(int(n.Leases), "lease"))
		}
	}
	if len(f.nodes) < balance.Replicas {
		r.note("With %s, the cluster cannot survive the loss of one. It takes %d.", count(len(f.nodes), "node"), balance.Replicas)
	}
}

// judgeUnguarded names the nodes that an earlier release let into a larger cluster without a join list (U7).
func (f findings) judgeUnguarded(r report) {
	for _, n := range f.nodes {
		// Nodes that a recovery has given up are listed in a later life, and their addresses would keep the survivor waiting.
		peer := func(other *api.Node) bool { return other != n && (other.Live || other.Life == 0) }
		if n.Unlisted && slices.ContainsFunc(f.nodes, peer) {
			r.note("Node %d has no --join list that names another node. Give it one, or this release will refuse to start there.", n.Id)
		}
	}
}

// judgeRanges returns how many of its problems are only of ranges that should have more voters, and can spare one as they are.
func (f findings) judgeRanges(r report) (harmless int) {
	live := map[wire.StoreID]bool{}
	for _, n := range f.nodes {
		live[wire.NewStoreID(n.Id, n.Life)] = n.Live
	}
	all, short := rosterOf(f.nodes), map[int][]*wire.Descriptor{}
	var unavailable, burdened []*wire.Descriptor
	fragile := map[int]bool{}
	for _, route := range f.ranges {
		want := min(f.voters.Of(route.Range), len(f.nodes))
		if all.sound(route) && len(route.Range.Replicas) >= want {
			continue
		}
		working, _ := LiveVoters(route.Range, live)
		absentee := HasAbsentVoter(route.Range, live)
		switch {
		case route.Holder == 0:
			unavailable = append(unavailable, route.Range)
		case working < want:
			short[want] = append(short[want], route.Range)
			fragile[want] = fragile[want] || absentee || working < balance.Replicas
		case absentee:
			burdened = append(burdened, route.Range)
		}
		if route.Holder != 0 && (absentee || len(all.current(route)) < want) {
			r.UnderReplicatedRanges++
		}
	}
	r.UnavailableRanges = uint32(len(unavailable))
	if len(unavailable) > 0 {
		r.problem("No node serves %s: %s. A range needs a majority of its replicas; see 'waybill range list --unavailable', "+
			"and if their disks are gone for good, '%s'.",
			count(len(unavailable), "range"), examples(unavailable), f.wayToRecover())
		judgeSystemRanges(r, unavailable, func(store wire.StoreID) bool { return live[store] })
	}
	for _, want := range slices.Sorted(maps.Keys(short)) {
		r.problem("Fewer than %d live nodes hold %s: %s.", want, count(len(short[want]), "range"), examples(short[want]))
		if !fragile[want] {
			harmless++
		}
	}
	if len(burdened) > 0 {
		r.problem("A replica that is gone or does not answer still counts toward the majority of %s: %s. Stop no other node until it has returned or been removed, which happens by itself.",
			count(len(burdened), "range"), examples(burdened))
	}
	if f.rangesErr != nil {
		r.problem("Not all ranges could be checked: %v.", f.rangesErr)
	}
	return harmless
}

// judgeWithheld names the ranges that have a holder, and yet refuse reads and writes (N5).
func (f findings) judgeWithheld(r report) {
	byIndex := map[string][]*wire.Descriptor{}
	for _, route := range f.ranges {
		if route.AwaitsIndex != "" {
			byIndex[route.AwaitsIndex] = append(byIndex[route.AwaitsIndex], route.Range)
			r.UnavailableRanges++
		}
	}
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		r.problem("Reads and writes wait in %s: %s: %s.", count(len(byIndex[index]), "range"), examples(byIndex[index]), whyWithheld(index))
	}
}

func whyWithheld(index string) string {
	return fmt.Sprintf("writes were lost there, so lookups in the index %q must stop first. That takes seconds, once all ranges of the indexes are served", index)
}

func (f findings) judgeRecovery(r report) {
	if i := slices.IndexFunc(f.nodes, (*api.Node).GetRecovering); i >= 0 {
		r.problem("A recovery is unfinished at node %d, so backups and new nodes wait. Unless 'waybill recover run' is still running, repeat it.", f.nodes[i].Id)
	}
}

// wayToRecover returns a command that changes nothing. It names all silent nodes, since a recovery needs every other.
func (f findings) wayToRecover() string {
	var silent []string
	for _, n := range f.nodes {
		if !n.Live {
			silent = append(silent, strconv.Itoa(int(n.Id)))
		}
	}
	if len(silent) < 2 || len(silent) > maxExamples || 2*len(silent) >= len(f.nodes) {
		return "waybill recover --help"
	}
	return "waybill recover run --lost " + strings.Join(silent, ",")
}

// judgeSystemRanges says what stops with those of the unavailable ranges that are the cluster's own.
func judgeSystemRanges(r report, unavailable []*wire.Descriptor, live func(wire.StoreID) bool) {
	var ownIDs, places int
	for _, d := range unavailable {
		if keys.Systems.Contains(d.Start) {
			r.problem("Imports, backups, splits and changes of settings or nodes wait for a range of the cluster's own tables: %s.", whyUnavailable(d, live))
		} else if keys.IsTxn(d.Start) {
			ownIDs, places = ownIDs+1, places+keys.TxnPlace(d.End)-keys.TxnPlace(d.Start)
		}
	}
	if ownIDs > 0 {
		r.problem("About %.3g%% of the writes under own IDs fail, whatever their keys, for want of %s of those IDs.",
			100*float64(max(places, 1))/keys.TxnPlaces, count(ownIDs, "range"))
	}
}

func (f findings) judgeJobs(r report) {
	if f.tablesErr != nil {
		r.problem("The cluster's own tables cannot be read, so its imports and backups are unknown.")
	}
	for _, j := range f.jobs {
		switch why, blocked := strings.CutPrefix(j.Progress.GetPhase(), api.PhaseBlocked); {
		case j.Id == f.standby.GetJob() && (f.standby.Problem != nil || j.Progress.GetStalledFor() == 0):
		case blocked:
			r.problem("Job %d (%s) holds up its keys and all backups: %s.", j.Id, j.Kind, why)
		case j.State == api.Job_HELD:
			r.note("Import %d is undecided: %s. Run 'waybill import commit %[1]d' or 'waybill import abort %[1]d'.", j.Id, j.Description)
		case j.Parked:
			r.note("%s", j.ParkedNote())
		case j.Progress.GetLastError() != nil:
			r.problem("%s", j.StallNote())
		case j.Progress.GetStalledFor() > 0: // It may only be waiting for its turn, or be at a long step.
			r.note("%s", j.StallNote())
		default:
			r.note("Job %d (%s) is running.", j.Id, j.Kind)
		}
	}
}

// awayOf returns the nodes of a range's silent voters, and whether the others are no majority.
func awayOf(d *wire.Descriptor, live func(wire.StoreID) bool) (away []uint32, lost bool) {
	stores := voters(d)
	for _, store := range stores {
		if !live(store) {
			away = append(away, wire.NodeOf(store))
		}
	}
	slices.Sort(away)
	return away, 2*len(away) >= len(stores)
}

// whyUnavailable says why no node serves a range.
func whyUnavailable(d *wire.Descriptor, live func(wire.StoreID) bool) string {
	away, lost := awayOf(d, live)
	if d.Id == 0 {
		return "no node that is running has a replica of these keys"
	}
	if !lost && len(away) > 0 {
		return fmt.Sprintf("most of its nodes are live, but after a restart they may wait for node %d: see 'waybill status'", away[0])
	}
	if !lost {
		return "most of its nodes are live, but none answers for it: check their load, clocks, disks and network"
	}
	var names []string
	for _, node := range away {
		names = append(names, fmt.Sprint("node ", node))
	}
	replicas := len(voters(d))
	return fmt.Sprintf("it needs %d of its %s, and has lost touch with %s", replicas/2+1, count(replicas, "replica"), strings.Join(names, " and "))
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func examples(ranges []*wire.Descriptor) string {
	var names []string
	users := slices.DeleteFunc(slices.Clone(ranges), func(d *wire.Descriptor) bool { return !keys.Users.Contains(d.Start) })
	if own := len(ranges) - len(users); own > 0 {
		names = append(names, fmt.Sprintf("%d of the cluster's own", own))
	}
	for _, d := range users[:min(len(users), maxExamples)] {
		name := fmt.Sprint("range ", d.Id)
		if d.Id == 0 {
			name = "the keys"
		}
		names = append(names, fmt.Sprintf("%s from %q", name, keys.Bare(d.Start)))
	}
	if len(users) > maxExamples {
		names = append(names, "and others")
	}
	return strings.Join(names, ", ")
}
