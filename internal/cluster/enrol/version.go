package enrol

import (
	"context"
	"math"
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

// CommonVersion returns the newest protocol version that all members speak, live or not, or zero if a node with a
// number up to last has not been heard of. It leaves out the nodes that were given up, and the numbers that none has had.
func CommonVersion(members *member.Table, last uint32, skipped ...uint32) uint32 {
	common, p := uint32(math.MaxUint32), members.Policy()
	var numbers []uint32
	for _, m := range members.Members() {
		numbers = append(numbers, wire.NodeOf(m.Store))
	}
	for number := wire.NodeOf(Founder); number <= last; number++ {
		if !slices.Contains(skipped, number) {
			numbers = append(numbers, number)
		}
	}
	for _, number := range numbers {
		if m := members.Node(number); !givenUp(m) && p.OrderFor(number).GetKind() != wire.Order_REMOVED {
			common = min(common, m.GetProtocol())
		}
	}
	return common
}

// givenUp reports whether a record only ends its node's last life, as those do that a recovery or an abandonment leaves.
// The node comes back only by joining.
func givenUp(m *wire.Member) bool {
	return wire.LifeOf(m.GetStore()) > 0 && m.Version == 0 && m.Protocol == 0
}

// rejoining reports whether a node that was given up has been granted its next life, and has yet to say what it speaks.
func (r registry) rejoining(members []*wire.Member) (bool, error) {
	for _, m := range members {
		if !givenUp(m) {
			continue
		}
		if known, err := r.read(wire.NodeOf(m.Store)); err != nil || wire.LifeOf(known.GetStore()) >= wire.LifeOf(m.Store) {
			return true, err
		}
	}
	return false, nil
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

// RaiseVersion raises the cluster version to the newest that all members speak. A node that joins meanwhile
// is either counted, or meets the new version.
func RaiseVersion(ctx context.Context, db *kv.DB, members *member.Table) error {
	var raised *wire.Policy
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		last, err := registry{tx}.number(keys.NodeCounter)
		if err != nil {
			return err
		}
		// The table may change while it is counted.
		before := members.Members()
		skipped, err := registry{tx}.skipped(last)
		if err != nil {
			return err
		}
		common := CommonVersion(members, last, skipped...)
		if raised, err = policy.ReadIn(tx, members); err != nil || common <= member.ClusterVersion(raised) {
			return err
		}
		if rejoining, err := (registry{tx}).rejoining(append(before, members.Members()...)); rejoining {
			return err
		}
		raised, err = policy.UpdateIn(tx, members, func(p *wire.Policy) error {
			p.ClusterVersion = common
			return nil
		})
		return err
	})
	if err == nil {
		members.SetPolicy(raised)
	}
	return err
}
