package enrol

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// CheckVersion fails with ABORTED if the cluster has gone beyond a node's newest protocol version.
func CheckVersion(p *wire.Policy, newest uint32) error {
	if version := member.ClusterVersion(p); version > newest {
		return api.Errorf(api.Code_ABORTED, "the cluster has moved to protocol version %d, and this program speaks none after %d: run a newer release", version, newest)
	}
	return nil
}

// Behind returns the nodes, live or not, whose programs lack a protocol version, and those with a number up to last that have
// not been heard of. It leaves out the nodes that were given up, and the numbers that none has had.
func Behind(members *member.Table, version, last uint32, skipped ...uint32) (behind []uint32) {
	var numbers []uint32
	for _, m := range members.Members() {
		numbers = append(numbers, wire.NodeOf(m.Store))
	}
	for number := wire.NodeOf(Founder); number <= last; number++ {
		if !slices.Contains(skipped, number) {
			numbers = append(numbers, number)
		}
	}
	p := members.Policy()
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if m := members.Node(number); m.GetProtocol() < version && !givenUp(m) && p.OrderFor(number).GetKind() != wire.Order_REMOVED {
			behind = append(behind, number)
		}
	}
	return behind
}

// givenUp reports whether a record only ends its node's last life, as those do that a recovery or an abandonment leaves.
// The node comes back only by joining.
func givenUp(m *wire.Member) bool {
	return wire.LifeOf(m.GetStore()) > 0 && m.Version == 0 && m.Protocol == 0
}

// rejoining returns the nodes that were given up, have been granted their next life, and have yet to say what they speak.
func (r registry) rejoining(members []*wire.Member) (numbers []uint32, _ error) {
	for _, m := range members {
		if !givenUp(m) {
			continue
		}
		known, err := r.read(wire.NodeOf(m.Store))
		if err != nil {
			return nil, err
		}
		if wire.LifeOf(known.GetStore()) >= wire.LifeOf(m.Store) {
			numbers = append(numbers, wire.NodeOf(m.Store))
		}
	}
	return numbers, nil
}

// skipped returns the numbers up to last that were never granted, because a recovery passed over them.
func (r registry) skipped(last uint32) (numbers []uint32, _ error) {
	granted, err := r.granted()
	for number := wire.NodeOf(Founder) + 1; number <= last; number++ {
		if _, found := slices.BinarySearch(granted, number); !found {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// behind is Behind for every node that has been granted a store.
func (r registry) behind(members *member.Table, version uint32) ([]uint32, error) {
	last, err := r.number(keys.NodeCounter)
	if err != nil {
		return nil, err
	}
	before := members.Members() // The table may change while it is counted.
	skipped, err := r.skipped(last)
	if err != nil {
		return nil, err
	}
	if behind := Behind(members, version, last, skipped...); len(behind) > 0 {
		return behind, nil
	}
	return r.rejoining(append(before, members.Members()...))
}

func errBehind(node, version uint32) error {
	return api.Errorf(api.Code_REFUSED, "node %d has not run a release with protocol version %d yet, or has gone back from it: "+
		"start every node with this release, or decommission those that are gone", node, version)
}

// CheckRunning fails with REFUSED if a member that answers lacks a protocol version. Gossip may not have told of its restart yet.
func (dial Dial) CheckRunning(ctx context.Context, members *member.Table, version uint32) error {
	var addresses []string
	for _, m := range members.Members() {
		if m.Address != "" && !members.Removed(m.Store) {
			addresses = append(addresses, m.Address)
		}
	}
	for _, s := range dial.Identify(ctx, addresses) {
		if s.GetCluster() == members.Cluster() && s.Store != 0 && s.Protocol < version {
			return errBehind(wire.NodeOf(s.Store), version)
		}
	}
	return nil
}

// RaiseVersion gives the cluster a version, and reports whether this call did. It fails with REFUSED unless all members speak it.
// A node that joins meanwhile is either counted, or meets the new version.
func RaiseVersion(ctx context.Context, db *kv.DB, members *member.Table, version uint32) (raised bool, _ error) {
	var p *wire.Policy
	_, err := db.Update(ctx, func(tx *kv.Tx) (err error) {
		raised = false
		if p, err = policy.ReadIn(tx, members); err != nil || version <= member.ClusterVersion(p) {
			return err
		}
		behind, err := registry{tx}.behind(members, version)
		if err != nil {
			return err
		}
		if len(behind) > 0 {
			return errBehind(behind[0], version)
		}
		p, err = policy.UpdateIn(tx, members, func(p *wire.Policy) error {
			p.ClusterVersion, raised = version, true
			return nil
		})
		return err
	})
	if err != nil {
		return false, err
	}
	members.SetPolicy(p)
	return raised, nil
}
