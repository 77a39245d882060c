package admin

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
)

// Census tells other nodes which ranges this one serves. It serves wire.Census.
type Census struct {
	wire.UnimplementedCensusServer
	Self wire.StoreID
	Held func() []*wire.Descriptor
	// Submit starts a request at this node's store, and never waits.
	Submit func(*wire.Request, func(*wire.Response))
}

// Served implements wire.Census. It leaves out each range that does not answer at once or shows no rows, which the caller then asks itself.
func (c *Census) Served(context.Context, *wire.ServedRequest) (*wire.ServedResponse, error) {
	held := c.Held()
	answers := make(chan *wire.Response, len(held))
	for _, d := range held {
		c.Submit(&wire.Request{Key: d.Start, Describe: &wire.Describe{}}, func(resp *wire.Response) { answers <- resp })
	}
	served, groups := &wire.ServedResponse{Store: c.Self}, map[string]*wire.ServedResponse_Group{}
	for range len(answers) {
		resp := <-answers
		if resp.Redirect || resp.Error != nil || len(resp.Routes) == 0 || resp.Routes[0].Holder != c.Self || resp.Routes[0].AwaitsIndex != "" {
			continue
		}
		route := resp.Routes[0]
		name := fmt.Sprint(route.Current)
		if groups[name] == nil {
			groups[name] = &wire.ServedResponse_Group{Current: route.Current}
			served.Groups = append(served.Groups, groups[name])
		}
		g := groups[name]
		g.Ids, g.Generations = append(g.Ids, route.Range.Id), append(g.Generations, route.Range.Generation)
	}
	return served, nil
}

// census is what holders have said of their ranges, by ID. The zero census knows of none.
type census map[uint64]claim

type claim struct {
	generation uint64
	holder     wire.StoreID
	group      *wire.ServedResponse_Group
}

// takeCensus asks all live nodes. One that fails, or is of an earlier release, only leaves its ranges to be asked one by one.
func (s *Service) takeCensus(ctx context.Context) census {
	var mu sync.Mutex
	var asked errgroup.Group
	asked.SetLimit(nodesAtOnce)
	all := census{}
	for _, store := range s.cfg.Members.Stores() {
		if !s.cfg.Members.Live(store) {
			continue
		}
		asked.Go(func() error {
			if served, err := s.askServed(ctx, store); err == nil {
				mu.Lock()
				defer mu.Unlock()
				all.add(served)
			}
			return nil
		})
	}
	_ = asked.Wait()
	return all
}

func (s *Service) askServed(ctx context.Context, store wire.StoreID) (*wire.ServedResponse, error) {
	if store == s.cfg.Members.Self() {
		return s.cfg.Census.Served(ctx, nil)
	}
	ctx, cancel := context.WithTimeout(ctx, liveNodeTimeout)
	defer cancel()
	conn, err := s.router.Conn(ctx, store)
	if err != nil {
		return nil, err
	}
	return wire.NewCensusClient(conn).Served(ctx, &wire.ServedRequest{})
}

// add takes in one node's answer. A lease that moved meanwhile can be claimed twice, and each claim was true when it was made.
func (c census) add(served *wire.ServedResponse) {
	for _, g := range served.Groups {
		for i, id := range g.Ids[:min(len(g.Ids), len(g.Generations))] {
			if g.Generations[i] >= c[id].generation {
				c[id] = claim{g.Generations[i], served.Store, g}
			}
		}
	}
}

// route returns what the holder said of a range with just this descriptor, or nil.
func (c census) route(d *wire.Descriptor) *wire.Route {
	claim, known := c[d.Id]
	if !known || claim.generation != d.Generation {
		return nil
	}
	return &wire.Route{Range: d, Holder: claim.holder, Current: claim.group.Current}
}
