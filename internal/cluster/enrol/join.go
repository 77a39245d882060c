package enrol

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

const (
	identifyTimeout = 2 * time.Second
	joinTimeout     = 10 * time.Second
	// maxAsked bounds the nodes that one attempt to join looks at.
	maxAsked = 8
)

// Dial connects to a node.
type Dial func(address string) (*grpc.ClientConn, error)

// Sighting is what a node said of itself. The response is nil if it did not answer.
type Sighting struct {
	Address string
	*wire.IdentifyResponse
}

func (dial Dial) identify(ctx context.Context, address string) (*wire.IdentifyResponse, error) {
	conn, err := dial(address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	return wire.NewEnrolmentClient(conn).Identify(ctx, &wire.IdentifyRequest{})
}

// Survey asks all the addresses at once who they are.
func (dial Dial) Survey(ctx context.Context, addresses []string) []Sighting {
	sightings := make([]Sighting, len(addresses))
	var wg sync.WaitGroup
	for i, address := range addresses {
		wg.Go(func() {
			answer, _ := dial.identify(ctx, address)
			sightings[i] = Sighting{address, answer}
		})
	}
	wg.Wait()
	return sightings
}

// Join makes one attempt to get a store from a node at one of the addresses. It fails with NOT_FOUND
// if none of those that it tried runs one, and with ABORTED if trying again cannot help.
func (dial Dial) Join(ctx context.Context, addresses []string, req *wire.JoinRequest) (*wire.JoinResponse, error) {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	for _, s := range dial.Survey(ctx, addresses[:min(len(addresses), maxAsked)]) {
		if s.GetStore() != 0 {
			return dial.joinAt(ctx, s.Address, req)
		}
	}
	return nil, api.Errorf(api.Code_NOT_FOUND, "no node of a running cluster answers")
}

func (dial Dial) joinAt(ctx context.Context, address string, req *wire.JoinRequest) (*wire.JoinResponse, error) {
	conn, err := dial(address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	began := time.Now()
	granted, err := wire.NewEnrolmentClient(conn).Join(ctx, req)
	if err != nil && time.Since(began) > joinTimeout-time.Second {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "the node at %s could not record the grant, which needs a majority: see 'waybill status'", address)
	}
	return granted, err
}
