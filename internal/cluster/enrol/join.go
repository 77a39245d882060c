package enrol

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	identifyTimeout = 2 * time.Second
	joinTimeout     = 10 * time.Second
	identifyAtOnce  = 32
)

// Dial connects to a node.
type Dial func(address string) (*grpc.ClientConn, error)

// Sighting is what a node said of itself, or else why it did not.
type Sighting struct {
	Address string
	*wire.IdentifyResponse
	// Protocol is the newest version that its program speaks.
	Protocol uint32
	Err      error
}

// Incompatible reports whether a node is there, but shares no protocol version with this one.
func (s Sighting) Incompatible() bool { return api.HasCode(s.Err, api.Code_REFUSED) }

// Refusal is Err with the node's address.
func (s Sighting) Refusal() error {
	return api.Errorf(api.Code_REFUSED, "cannot work with the node at %s: %v", s.Address, s.Err)
}

func (dial Dial) identify(ctx context.Context, address string, roll *wire.Roll) Sighting {
	conn, err := dial(address)
	if err != nil {
		return Sighting{Address: address, Err: err}
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	var header metadata.MD
	answer, err := wire.NewEnrolmentClient(conn).Identify(ctx, &wire.IdentifyRequest{Roll: roll}, grpc.Header(&header))
	return Sighting{address, answer, rpc.NewestOf(header), err}
}

// Identify asks each of the addresses who is there.
func (dial Dial) Identify(ctx context.Context, addresses []string) []Sighting {
	return dial.CallRoll(ctx, addresses, nil)
}

// CallRoll is Identify for a node that waits to begin a recovery, and says so.
func (dial Dial) CallRoll(ctx context.Context, addresses []string, roll *wire.Roll) []Sighting {
	sightings := make([]Sighting, len(addresses))
	var calls errgroup.Group
	calls.SetLimit(identifyAtOnce)
	for i, address := range addresses {
		calls.Go(func() error {
			sightings[i] = dial.identify(ctx, address, roll)
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return sightings
}

// Join makes one attempt to get a store from the cluster that the request names or, if it names none, from the
// one that the addresses agree on. It fails with NOT_FOUND if no node there runs a store, and with ABORTED if
// trying again cannot help.
func (dial Dial) Join(ctx context.Context, addresses []string, aliases Aliases, req *wire.JoinRequest) (*wire.JoinResponse, error) {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	if req.Cluster != 0 {
		addresses = addresses[:min(len(addresses), identifyAtOnce)] // Any one of the right cluster will do.
	}
	sightings := dial.Identify(ctx, addresses)
	cluster, err := choose(ctx, sightings, aliases, clusterid.Name(req.Cluster))
	if err != nil {
		return nil, err
	}
	for _, s := range sightings {
		if s.GetStore() != 0 && clusterid.Name(s.Cluster) == cluster {
			req = req.CloneVT()
			req.Cluster = s.Cluster
			return dial.joinAt(ctx, s.Address, req)
		}
	}
	return nil, api.Errorf(api.Code_NOT_FOUND, "no node of a running cluster answers")
}

// Aliases returns other spellings of an address.
type Aliases func(ctx context.Context, address string) []string

func choose(ctx context.Context, sightings []Sighting, aliases Aliases, expected string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	answers := make([]clusterid.Answer, len(sightings))
	for i, s := range sightings {
		answers[i] = clusterid.Answer{Address: s.Address, Silent: s.Err != nil, Cluster: clusterid.Name(s.GetCluster()), Addresses: s.GetAddresses()}
	}
	cluster, err := clusterid.Choose(answers, expected, func(address string) []string { return aliases(ctx, address) })
	if i := slices.IndexFunc(sightings, Sighting.Incompatible); i >= 0 && (expected == "" || cluster == "") {
		return "", sightings[i].Refusal()
	}
	return cluster, err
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
