package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/reactor"
)

// lingerTime is how long a stream whose handler has failed waits for the other end to hear why.
const lingerTime = time.Second

// callWorkers keep their stacks from one gRPC call to the next. Growing a new one costs more than a small call.
const callWorkers = 8

// maxCalls bounds the open calls of one gRPC connection, those that have yet to be charged included. Its caller keeps the rest waiting.
const maxCalls = 10_000

// MaxHeaderBytes bounds a call's metadata.
const MaxHeaderBytes = 32 << 10

// Server serves gRPC and streams on the same listeners, with the same TLS.
type Server struct {
	*grpc.Server
	// ClusterVersion, if it is set before Serve, returns that version, having raised it to the wanted one if that is due.
	ClusterVersion func(ctx context.Context, wanted uint32) (uint32, error)

	services map[Kind]streamService
	versions protocol.Versions

	limitOf   func(method string) int
	largeCall chan struct{}
	accessTo  func(method string) Access
	book      *account.Book
	reporter  auth.Reporter

	ctx     context.Context
	cancel  context.CancelFunc
	mu      sync.Mutex // orders the start of a stream before Stop
	streams sync.WaitGroup
}

type streamService struct {
	serve    func(*Stream) error
	patience time.Duration
}

// NewServer returns a server with no services.
func NewServer(o Options, extra ...grpc.ServerOption) *Server {
	s := &Server{services: map[Kind]streamService{}, versions: o.Protocol.OrOwn()}
	s.limitOf, s.largeCall, s.accessTo, s.book = o.RequestBytes, make(chan struct{}, 1), o.Access, o.Book
	if s.accessTo == nil {
		s.accessTo = func(string) Access { return Access{Standing: account.Peer} }
	}
	if s.book == nil {
		s.book = account.NewBook(account.Limits{}, nil)
	}
	s.reporter = o.Reporter
	s.ctx, s.cancel = context.WithCancel(auth.WithReporter(context.Background(), o.Reporter))
	s.Server = grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(sorter{o.credentials(), s}),
		grpc.ForceServerCodecV2(codec{}),
		grpc.StaticStreamWindowSize(UnreadBytes),
		grpc.StaticConnWindowSize(connWindow),
		grpc.ReadBufferSize(bufferBytes),
		grpc.WriteBufferSize(bufferBytes),
		grpc.MaxHeaderListSize(MaxHeaderBytes),
		grpc.MaxConcurrentStreams(maxCalls),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.MaxSendMsgSize(MaxMessageBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * keepaliveEvery, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
		grpc.NumStreamWorkers(callWorkers),
		grpc.UnaryInterceptor(classifyHandler),
		grpc.StreamInterceptor(classifyStreamHandler),
		grpc.ChainUnaryInterceptor(s.checkCall),
		grpc.ChainStreamInterceptor(s.checkStream),
	}, extra...)...)
	return s
}

// Handle serves a kind of stream, and must be called before Serve. gRPC's interceptors do not see these.
// A stream ends when serve returns, whose error goes to the other end, or when no frame has been
// received from it for between one and two times patience.
func (s *Server) Handle(kind Kind, patience time.Duration, serve func(*Stream) error) {
	s.services[kind] = streamService{serve: serve, patience: patience}
}

// Serve gives each connection an account, and serves it.
func (s *Server) Serve(listener net.Listener) error {
	return s.Server.Serve(s.book.Listen(adoptable{listener}))
}

// StandingOf returns that of a connection that has shown a role, and has yet to ask for anything.
func StandingOf(role auth.Role) account.Standing {
	if role < auth.Read {
		return account.Stranger
	}
	return account.Operator
}

// Stop closes all connections, and waits for the handlers to return.
func (s *Server) Stop() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.Server.Stop()
	s.streams.Wait()
}

// sorter takes streams away from gRPC, just after the handshake that both share.
type sorter struct {
	credentials.TransportCredentials
	server *Server
}

func (c sorter) Clone() credentials.TransportCredentials {
	return sorter{c.TransportCredentials.Clone(), c.server}
}

func (c sorter) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	s, own := c.server, raw.(*account.Account)
	defer context.AfterFunc(s.ctx, func() { _ = own.Close() })()
	paced := &pacedConn{Conn: own}
	raw = paced
	if c.Info().SecurityProtocol == "tls" {
		raw = auth.NewConn(paced)
	}
	conn, info, err := c.TransportCredentials.ServerHandshake(raw)
	s.reporter.Handshake(err)
	preface := make([]byte, prefaceBytes)
	if err == nil {
		_, err = io.ReadFull(conn, preface)
	}
	if err != nil {
		_ = raw.Close()
		return nil, nil, err
	}
	ctx := peer.NewContext(s.ctx, &peer.Peer{Addr: raw.RemoteAddr(), LocalAddr: raw.LocalAddr(), AuthInfo: info})
	own.SetName(auth.CallerOf(ctx).Name)
	own.Raise(StandingOf(auth.RoleOf(ctx)))
	rest, isStream := bytes.CutPrefix(preface, []byte(streamMagic))
	if !isStream {
		var retired atomic.Bool
		if watched, secure := raw.(*auth.Conn); secure {
			parting := newPartingConn(conn)
			watched.AfterRetired(parting.goAway)
			watched.AfterRetired(func() { retired.Store(true) })
			conn = parting
		}
		caller := newCallerConn(conn, own, preface)
		caller.intake, caller.retired = &paced.intake, &retired
		return caller, info, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.ctx.Err(); err != nil {
		_ = raw.Close()
		return nil, nil, err
	}
	stream := newStream(ctx, conn, raw)
	stream.account, stream.socket = own, own.Conn.(*reactor.Conn)
	s.streams.Go(func() { s.serveStream(stream, rest[0], Kind(rest[1])) })
	return nil, nil, credentials.ErrConnDispatched
}

func (s *Server) serveStream(stream *Stream, newest byte, kind Kind) {
	defer stream.Close()
	service, known := s.services[kind]
	denied := auth.Report(stream.ctx, stream.Caller().May(kind.role(), auth.NoKeys))
	if denied == nil {
		denied = s.checkPreface(stream, newest, kind)
	}
	if denied == nil {
		denied = stream.takePlace(kind)
	}
	switch {
	case denied != nil:
		stream.refuse(denied)
	case !known:
		stream.refuse(api.Errorf(api.Code_UNAVAILABLE, "the node is not serving: it is starting, or the cluster needs `waybill init`"))
	default:
		s.streams.Go(func() { stream.closeWhenSilent(service.patience) })
		if err := service.serve(stream); err != nil {
			stream.refuse(err)
		}
	}
}

// role returns who may open a kind of stream.
func (k Kind) role() auth.Role {
	if k == ClientRequests {
		return auth.Read
	}
	return auth.Node
}

// Caller returns who opened the stream.
func (s *Stream) Caller() auth.Caller { return auth.CallerOf(s.ctx) }

// Account returns that of a server's stream.
func (s *Stream) Account() *account.Account { return s.account }

func (s *Stream) takePlace(kind Kind) error {
	standing := account.Peer
	if kind == ClientRequests {
		standing = account.Client
	}
	if placed := s.account.Raise(standing); !placed {
		return account.ErrNoPlace
	}
	return nil
}

// closeWhenSilent ends a stream whose other end is gone. One that takes a large answer slowly is not, though its pings wait unread.
func (s *Stream) closeWhenSilent(patience time.Duration) {
	for {
		steps := s.account.Steps()
		select {
		case <-time.After(patience):
			if heard := s.heard.Swap(false); !heard && s.account.Steps() == steps {
				s.Close()
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// refuse tells the other end why the stream ends. It reads on meanwhile, since closing a socket that has
// unread bytes resets it, which could lose the reason.
func (s *Stream) refuse(reason error) {
	defer time.AfterFunc(lingerTime, s.Close).Stop()
	var writer sync.WaitGroup
	writer.Go(func() { _ = s.write(frameOf(api.AsError(reason)), failureBit) })
	_, _ = io.Copy(io.Discard, s.in)
	writer.Wait()
}
