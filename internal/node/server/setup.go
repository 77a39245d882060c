package server

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/control"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/node/serving"
)

const (
	// handshakeTimeout also bounds how long a silent connection can delay the node's stop.
	handshakeTimeout = 3 * time.Second
	// replyTime is kept back from a call's deadline, so that the caller learns why it passed.
	replyTime = 250 * time.Millisecond
)

// setup serves the calls that a node answers with or without a store.
type setup struct {
	api.UnimplementedSetupServer
	wire.UnimplementedEnrolmentServer
	n *Node
}

// newServer returns a server that has setup alone.
func (n *Node) newServer(options ...grpc.ServerOption) *rpc.Server {
	options = append(n.grpcGuards(), options...)
	server := rpc.NewServer(rpc.Options{
		TLS: n.cfg.listenerTLS(), Protocol: n.cfg.Protocol, RequestBytes: requestBytes, Access: accessTo, Book: n.book, Reporter: n.noteRefusal,
	}, append(options, grpc.ConnectionTimeout(handshakeTimeout))...)
	api.RegisterSetupServer(server, setup{n: n})
	wire.RegisterEnrolmentServer(server, setup{n: n})
	api.RegisterDiagnosticsServer(server, diagnostics{n: n})
	n.registerStandardServices(server)
	return server
}

// initRequest passes a call to Init to the node's own loop, which must answer it.
type initRequest struct {
	ctx context.Context
	// caller is the same in each repeat, and empty from an earlier release.
	caller    string
	assumeNew bool
	dryRun    bool
	reply     chan initReply
}

type initReply struct {
	incarnation *incarnation
	replicas    int
	err         error
}

// Init implements api.Setup.
func (s setup) Init(ctx context.Context, req *api.InitRequest) (*api.InitResponse, error) {
	caller := strings.Join(metadata.ValueFromIncomingContext(ctx, control.InitHeader), ",")
	call := initRequest{ctx, caller, req.AssumeNew, req.DryRun, make(chan initReply, 1)}
	select {
	case s.n.inits <- call:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	founded := <-call.reply
	if founded.err != nil {
		return nil, founded.err
	}
	if founded.incarnation == nil { // It was a dry run.
		return &api.InitResponse{}, nil
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-replyTime))
		defer cancel()
	}
	name := admin.ClusterName(founded.incarnation.identity.Cluster)
	if err := founded.incarnation.admin.AwaitReplicas(ctx, founded.replicas); err != nil {
		return nil, api.Errorf(api.Code_OUTCOME_UNKNOWN, "cluster %s was founded, but its ranges do not have %d replicas yet "+
			"(nodes so far: %d): start the other nodes of the join list, and watch 'waybill status'",
			name, founded.replicas, len(founded.incarnation.members.Members()))
	}
	return &api.InitResponse{Cluster: name}, nil
}

// Identify implements wire.Enrolment.
func (s setup) Identify(_ context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	return s.n.identify(req.Roll), nil
}

// Join implements wire.Enrolment.
func (s setup) Join(ctx context.Context, req *wire.JoinRequest) (*wire.JoinResponse, error) {
	inc := s.n.current()
	if inc == nil {
		return nil, s.n.standing.Load().WhyNotServing()
	}
	facts := inc.facts()
	facts.Unlisted = s.n.checks().UnlistedFor(ctx, inc.identity, inc.members.Since(0), req.Address)
	if err := facts.May(serving.AdmitNodes); err != nil {
		return nil, err
	}
	inc.abandonReplaced(ctx, req)
	return enrol.Granter{
		DB: inc.db, Members: inc.members, Dial: s.n.cfg.dial, Registered: inc.registered, CheckReplaceable: inc.admin.CheckReplaceable,
		Ending: inc.completeLineage,
	}.Join(ctx, req)
}
