package access

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// team may write under "own/", and read under "shared/".
var team = auth.Subject{Name: "team", Role: auth.Write, Prefixes: []string{"own/"}, ReadPrefixes: []string{"shared/"}, IDs: auth.OwnIDs}

// A call names keys under a prefix. It fails with PERMISSION_DENIED if it is refused, and with errNoAnswer if it got nowhere.
type call struct {
	name string
	// needs is what a limited caller must be allowed under the prefix.
	needs need
	try   func(prefix string) error
}

type need int

const (
	wholeCluster need = iota
	nothing
	toRead
	toWrite
)

var errNoAnswer = errors.New("no answer")

// everyCall returns those of all interfaces, on connections that are kept. Whatever it has no example of must be closed to limited callers.
func (c *caller) everyCall() (calls []call) {
	now, err := c.admin.db().Now(c.t.Context())
	require.NoError(c.t, err)
	return slices.Concat(c.grpcCalls(uint64(now)), c.batchCalls(uint64(now)), c.httpCalls(), c.streamCalls(uint64(now)))
}

func spanUnder(prefix string) *api.KeySpan {
	return &api.KeySpan{From: []byte(prefix), To: span.Prefix([]byte(prefix)).End}
}

type example[T any] struct {
	needs need
	of    func(prefix string) T
}

func grpcExamples(now uint64) map[string][]example[proto.Message] {
	type m = proto.Message
	key, owner := func(p string) []byte { return []byte(p + "k") }, &api.LockOwner{Id: 1, Since: now}
	one, own := func(p string) [][]byte { return [][]byte{key(p)} }, []*api.TxnRequest_Write{{Key: key("own/")}}
	keyless := []example[m]{{nothing, func(string) m { return &emptypb.Empty{} }}}
	return map[string][]example[m]{
		api.KV_Get_FullMethodName: {
			{toRead, func(p string) m { return &api.GetRequest{Key: key(p)} }},
			{toRead, func(p string) m { return &api.GetRequest{Keys: [][]byte{key("own/"), key(p)}} }},
		},
		api.KV_Count_FullMethodName: {
			{toRead, func(p string) m { return &api.CountRequest{Span: spanUnder(p)} }},
			{wholeCluster, func(string) m { return &api.CountRequest{} }},
		},
		api.KV_Fingerprint_FullMethodName: {
			{toRead, func(p string) m { return &api.CountRequest{Span: spanUnder(p)} }},
			{wholeCluster, func(string) m { return &api.CountRequest{} }},
		},
		api.KV_History_FullMethodName: {{toRead, func(p string) m { return &api.HistoryRequest{Key: key(p)} }}},
		// Its time is refused at once, if its key is not.
		api.KV_Wait_FullMethodName: {{toRead, func(p string) m { return &api.WaitRequest{Key: key(p), After: 1} }}},
		api.KV_Scan_FullMethodName: {
			{toRead, func(p string) m { return &api.ScanRequest{Span: spanUnder(p), WithCursor: true} }},
			{wholeCluster, func(string) m { return &api.ScanRequest{} }},
			{wholeCluster, func(p string) m { return &api.ScanRequest{Span: &api.KeySpan{From: []byte(p)}} }},
		},
		api.KV_Changes_FullMethodName: {
			{toRead, func(p string) m { return &api.ChangesRequest{Span: spanUnder(p), Since: now} }},
			{wholeCluster, func(string) m { return &api.ChangesRequest{Since: now} }},
		},
		api.KV_Feed_FullMethodName: {
			{toRead, func(p string) m { return &api.ChangesRequest{Span: spanUnder(p), Since: now, Part: 1, Parts: 2} }},
			{wholeCluster, func(string) m { return &api.ChangesRequest{Since: now} }},
		},
		api.KV_Txn_FullMethodName: {
			{toWrite, func(p string) m { return &api.TxnRequest{Writes: []*api.TxnRequest_Write{{Key: key(p)}}} }},
			{toRead, func(p string) m { return &api.TxnRequest{Writes: own, Gets: one(p)} }},
			{toRead, func(p string) m {
				return &api.TxnRequest{Writes: own, Conditions: []*api.TxnRequest_Condition{{Key: key(p)}}}
			}},
			{toRead, func(p string) m { return &api.TxnRequest{Writes: own, ReadTimestamp: now, ReadKeys: one(p)} }},
			{toRead, func(p string) m {
				return &api.TxnRequest{Writes: own, ReadTimestamp: now, ReadSpans: []*api.KeySpan{spanUnder(p)}}
			}},
		},
		api.KV_Lock_FullMethodName: {
			{toRead, func(p string) m { return &api.LockRequest{Owner: owner, Keys: one(p)} }},
			{toRead, func(p string) m { return &api.LockRequest{Owner: owner, Scan: &api.ScanRequest{Span: spanUnder(p)}} }},
			{toRead, func(p string) m { return &api.LockRequest{Owner: owner, Renew: one(p)} }},
			{toRead, func(p string) m { return &api.LockRequest{Owner: owner, Release: one(p)} }},
			{wholeCluster, func(string) m { return &api.LockRequest{Owner: owner, Scan: &api.ScanRequest{}} }},
		},
		// What these tell of others' keys has tests of its own.
		api.KV_TxnStatus_FullMethodName: keyless, wire.Feed_Idle_FullMethodName: keyless, wire.Feed_Watch_FullMethodName: keyless,
		api.KV_Lookup_FullMethodName: keyless, wire.Lookups_Page_FullMethodName: keyless, wire.Lookups_Refresh_FullMethodName: keyless,
		api.Batch_Stream_FullMethodName: keyless, wire.Lookups_Keep_FullMethodName: keyless,
		api.KV_Now_FullMethodName: keyless, wire.Routing_Now_FullMethodName: keyless, wire.Routing_Nodes_FullMethodName: keyless,
	}
}

func (c *caller) grpcCalls(now uint64) (calls []call) {
	conn, examples := c.dial(0), grpcExamples(now)
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := 0; i < file.Services().Len() && strings.HasPrefix(string(file.Package()), "waybill."); i++ {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name())
				known := examples[method]
				if known == nil {
					known = []example[proto.Message]{{wholeCluster, func(string) proto.Message { return &emptypb.Empty{} }}}
				}
				for n, e := range known {
					calls = append(calls, call{fmt.Sprint(method, " ", n), e.needs, func(p string) error { return invoke(c.t, conn, method, e.of(p)) }})
				}
			}
		}
		return true
	})
	return calls
}

func invoke(t *testing.T, conn *grpc.ClientConn, method string, req proto.Message) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err == nil {
		_, _ = stream.SendMsg(req), stream.CloseSend() // The answer has any error.
	}
	for err == nil {
		err = stream.RecvMsg(&emptypb.Empty{})
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case api.HasCode(err, api.Code_UNAVAILABLE) || api.HasCode(err, api.Code_OUTCOME_UNKNOWN):
		return errNoAnswer
	}
	return err
}

// batchCalls sends each kind of call that the batched stream takes.
func (c *caller) batchCalls(now uint64) (calls []call) {
	type m = proto.Message
	key, same := func(p string) []byte { return []byte(p + "k") }, grpcExamples(now)
	examples := map[protoreflect.Name][]example[m]{
		"get": same[api.KV_Get_FullMethodName], "scan": same[api.KV_Scan_FullMethodName],
		"count": same[api.KV_Count_FullMethodName], "txn": same[api.KV_Txn_FullMethodName],
		"fingerprint": same[api.KV_Fingerprint_FullMethodName], "history": same[api.KV_History_FullMethodName], "wait": same[api.KV_Wait_FullMethodName],
		"status": {{nothing, func(string) m { return &api.TxnStatusRequest{Id: "x"} }}},
		"lookup": {{nothing, func(string) m { return &api.LookupRequest{Index: "x"} }}},
		"now":    {{nothing, func(string) m { return &api.NowRequest{} }}},
		"cursor": {
			{toRead, func(p string) m { return &api.CursorRequest{Span: spanUnder(p)} }},
			{wholeCluster, func(string) m { return &api.CursorRequest{} }},
		},
		"step": {
			{toWrite, func(p string) m { return &api.Step{Writes: []*api.TxnRequest_Write{{Key: key(p)}}, Commit: true} }},
			{toRead, func(p string) m { return &api.Step{Keys: [][]byte{key(p)}} }},
			{toRead, func(p string) m { return &api.Step{Scan: &api.ScanRequest{Span: spanUnder(p)}} }},
			{toRead, func(p string) m { return &api.Step{Name: key(p)} }},
		},
	}
	client, fields := api.NewBatchClient(c.dial(0)), (&api.Call{}).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		require.True(c.t, field.Message() == nil || examples[field.Name()] != nil, "the call %s needs an example", field.Name())
		for n, e := range examples[field.Name()] {
			calls = append(calls, call{fmt.Sprint("batched ", field.Name(), " ", n), e.needs, func(p string) error {
				one := &api.Call{Id: 1}
				one.ProtoReflect().Set(field, protoreflect.ValueOfMessage(e.of(p).ProtoReflect()))
				answer, err := callBatched(c.t, client, one)
				switch {
				case err != nil:
					return errNoAnswer
				case answer.Error != nil:
					return answer.Error
				}
				return nil
			}})
		}
	}
	return calls
}

func callBatched(t *testing.T, client api.BatchClient, one *api.Call) (*api.Answer, error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := client.Stream(ctx)
	if err == nil {
		err = stream.Send(&api.Calls{Calls: []*api.Call{one}})
	}
	for err == nil {
		var in *api.Answers
		in, err = stream.Recv()
		if len(in.GetAnswers()) > 0 {
			return in.Answers[0], nil
		}
	}
	return nil, err
}

func (c *caller) httpCalls() (calls []call) {
	type body struct {
		needs need
		text  string
	}
	examples := map[string][]body{
		"/v1/get":         {{toRead, `{"key":"@k"}`}, {toRead, `{"keys":[{"key":"own/k"},{"key":"@k"}]}`}},
		"/v1/count":       {{toRead, `{"prefix":"@"}`}, {wholeCluster, `{}`}},
		"/v1/fingerprint": {{toRead, `{"prefix":"@"}`}, {wholeCluster, `{}`}},
		"/v1/history":     {{toRead, `{"key":"@k"}`}},
		"/v1/wait":        {{toRead, `{"key":"@k","after":"-1ms","timeout":"0s"}`}},
		"/v1/scan":        {{toRead, `{"prefix":"@"}`}, {wholeCluster, `{}`}},
		"/v1/changes":     {{toRead, `{"prefix":"@","since":"-1ms"}`}, {wholeCluster, `{"since":"-1ms"}`}},
		"/v1/txn":         {{toWrite, `{"then":[{"delete":{"key":"@k"}}]}`}, {toRead, `{"if":[{"key":"@k","absent":true}]}`}},
		"/v1/lock":        {{toRead, `{"owner":{"id":"1","since":"1"},"keys":[{"key":"@k"}]}`}},
		"/v1/txn/status":  {{nothing, `{"id":"x"}`}},
		"/v1/lookup":      {{nothing, `{"index":"x"}`}},
		"/v1/now":         {{nothing, `{}`}},
	}
	client := c.web()
	add := func(url string, b body) {
		calls = append(calls, call{url + " " + b.text, b.needs, func(p string) error {
			switch status, answer := fetch(c.t, client, url, strings.ReplaceAll(b.text, "@", p)); status {
			case 0:
				return errNoAnswer
			case http.StatusBadRequest:
				return fmt.Errorf("%w to a sound request: %s", errNoAnswer, answer)
			case http.StatusForbidden:
				return api.Errorf(api.Code_PERMISSION_DENIED, "%s", answer)
			}
			return nil
		}})
	}
	// The answer to a wrong path lists the right ones.
	_, listed := c.admin.post("/v1/", "{}")
	paths := regexp.MustCompile(`/v1/[a-z/]+`).FindAllString(listed, -1)
	require.GreaterOrEqual(c.t, len(paths), len(examples))
	for _, path := range paths {
		require.Contains(c.t, examples, path, "a new path needs an example")
		for _, b := range examples[path] {
			add("https://"+c.http+path, b)
		}
	}
	for _, path := range []string{"/", "/top", "/ranges", "/jobs", "/backups", "/metrics", "/debug/pprof/"} {
		add("https://"+c.http+path, body{})
	}
	add("https://"+c.blob+"/backups?list-type=2", body{})
	add("https://"+c.blob+"/backups/object", body{})
	return calls
}

func streamExamples(now uint64) map[string][]example[*wire.Request] {
	type r = wire.Request
	key, own := func(p string) []byte { return keys.User([]byte(p + "k")) }, keys.User([]byte("own/k"))
	over := func(p string, req *r) *r {
		under := span.Prefix(keys.User([]byte(p)))
		req.Key, req.End = under.Start, under.End
		return req
	}
	id := func(anchor []byte) *wire.TxnID {
		return &wire.TxnID{Anchor: anchor, Born: now, Nonce: uint64(time.Now().UnixNano())}
	}
	commit := func(anchor []byte, txn *wire.Txn) *r {
		return &r{Key: anchor, Commit: &wire.Commit{Id: id(anchor), Txn: txn}}
	}
	sharedID := &wire.TxnID{Anchor: keys.Txn("anybody's")}
	return map[string][]example[*r]{
		"get": {
			{toRead, func(p string) *r { return &r{Key: key(p), Get: &wire.Get{}} }},
			{toRead, func(p string) *r { return &r{Key: key(p), Get: &wire.Get{Timestamp: now}} }},
			{toRead, func(p string) *r { return &r{Key: key(p), Get: &wire.Get{LockOwner: 1}} }},
			{toRead, func(p string) *r { return &r{Key: key(p), Get: &wire.Get{Renews: 1}} }},
		},
		"scan": {
			{toRead, func(p string) *r { return over(p, &r{Scan: &wire.Scan{}}) }},
			{wholeCluster, func(p string) *r { return &r{Key: key(p), End: keys.Users.End, Scan: &wire.Scan{}} }},
		},
		"commit": {
			{toWrite, func(p string) *r { return commit(own, &wire.Txn{Writes: []*wire.Write{{Key: key(p)}}}) }},
			{toRead, func(p string) *r { return commit(key(p), &wire.Txn{Writes: []*wire.Write{{Key: own}}}) }},
			{toRead, func(p string) *r { return commit(own, &wire.Txn{Gets: [][]byte{key(p)}}) }},
			{toRead, func(p string) *r { return commit(own, &wire.Txn{Conditions: []*wire.Condition{{Key: key(p)}}}) }},
			{toRead, func(p string) *r {
				return commit(own, &wire.Txn{ReadTimestamp: now, Reads: []*wire.Span{{Start: key(p)}}})
			}},
			{wholeCluster, func(string) *r {
				return &r{Key: sharedID.Anchor, Commit: &wire.Commit{Id: sharedID, Txn: &wire.Txn{Gets: [][]byte{own}}}}
			}},
		},
		"settle": {
			{toRead, func(p string) *r { return &r{Key: key(p), Settle: &wire.Settle{Id: id(key(p))}} }},
			{wholeCluster, func(string) *r { return &r{Key: sharedID.Anchor, Settle: &wire.Settle{Id: sharedID}} }},
		},
		"observe": {{toRead, func(p string) *r { return over(p, &r{Observe: &wire.Observe{}}) }}},
		"refresh": {{toRead, func(p string) *r { return over(p, &r{Refresh: &wire.Refresh{From: now, To: now}}) }}},
		"unlock":  {{toRead, func(p string) *r { return &r{Key: key(p), Unlock: &wire.Unlock{LockOwner: 1}} }}},
		"history": {{toRead, func(p string) *r { return &r{Key: key(p), History: &wire.History{}} }}},
		"export":  {{toRead, func(p string) *r { return over(p, &r{Export: &wire.Export{Start: now, End: now, ChangesOnly: true}}) }}},
		"lookup":  {{toRead, func(p string) *r { return &r{Key: key(p), Lookup: &wire.Lookup{}} }}},
	}
}

// streamCalls sends each operation of the Go client's stream in each way that a request can come.
func (c *caller) streamCalls(now uint64) (calls []call) {
	examples, fields := streamExamples(now), (&wire.Request{}).ProtoReflect().Descriptor().Fields()
	for node := range c.Endpoints() {
		stream := c.stream(node)
		for i := range fields.Len() {
			field := fields.Get(i)
			known := examples[string(field.Name())]
			if known == nil && field.Message() != nil {
				known = []example[*wire.Request]{{wholeCluster, func(p string) *wire.Request {
					req := &wire.Request{Key: keys.User([]byte(p))}
					req.ProtoReflect().Mutable(field)
					return req
				}}}
			}
			for n, e := range known {
				for way, batch := range waysToSend(e.of("")) {
					calls = append(calls, call{fmt.Sprint(field.Name(), " ", n, " ", way), e.needs, func(p string) error {
						req := e.of(p)
						req.Id = 1
						err := exchange(stream, batch(req))
						if e.needs == wholeCluster && api.HasCode(err, api.Code_INVALID) && examples[string(field.Name())] == nil {
							return api.Errorf(api.Code_PERMISSION_DENIED, "%v", err) // An empty operation may be refused for that first.
						}
						return err
					}})
				}
			}
		}
	}
	return calls
}

func waysToSend(sample *wire.Request) map[string]func(*wire.Request) *wire.RequestBatch {
	ways := map[string]func(*wire.Request) *wire.RequestBatch{
		"directly": func(r *wire.Request) *wire.RequestBatch { return &wire.RequestBatch{Requests: []*wire.Request{r}} },
	}
	if sample.Lookup == nil {
		ways["forwarded"] = func(r *wire.Request) *wire.RequestBatch { return &wire.RequestBatch{Forwarded: []*wire.Request{r}} }
	}
	for name, relay := range map[string]bool{"as a plain get": false, "as a relayed get": true} {
		if sample.PlainGet() {
			ways[name] = func(r *wire.Request) *wire.RequestBatch {
				return &wire.RequestBatch{Relay: relay, Gets: [][]byte{plainGet(r)}}
			}
		}
	}
	return ways
}

func exchange(stream *rpc.Stream, batch *wire.RequestBatch) error {
	resp, err := tryAsk(stream, batch)
	if err != nil {
		return errNoAnswer
	}
	return resp.Err()
}

func TestEveryCallKeepsToTheRemit(t *testing.T) {
	c := startCluster(t, 2)
	// A row that is in memory is answered on the shortest path.
	c.must(c.admin.db().Put(t.Context(), []byte("other/k"), []byte("secret")))
	c.must(c.admin.db().Get(t.Context(), []byte("other/k")))
	for _, call := range c.issue(team).everyCall() {
		for prefix, has := range map[string]need{"own/": toWrite, "shared/": toRead, "other/": nothing, "own": nothing} {
			err, allowed := call.try(prefix), call.needs != wholeCluster && call.needs <= has
			assert.NotErrorIs(t, err, errNoAnswer, "%s under %s", call.name, prefix)
			assert.Equal(t, allowed, !api.HasCode(err, api.Code_PERMISSION_DENIED), "%s under %s: %v", call.name, prefix, err)
		}
	}
}

// requireShutOut waits out the 5 s that are promised, and tries every call on its old connection and a new one.
func (c *caller) requireShutOut(calls []call, since time.Time) {
	time.Sleep(time.Until(since.Add(5 * time.Second)))
	for range 2 {
		for _, call := range calls {
			err := call.try("own/")
			require.True(c.t, errors.Is(err, errNoAnswer) || api.HasCode(err, api.Code_PERMISSION_DENIED), "%s: %v", call.name, err)
		}
	}
	for _, endpoint := range c.Endpoints() {
		stream, err := rpc.OpenStream(c.t.Context(), endpoint, rpc.ClientRequests, rpc.Options{TLS: c.tls()})
		if err == nil {
			_, err = stream.RecvFrame()
			stream.Close()
		}
		require.Error(c.t, err)
	}
}

// connect makes the calls that read, which opens a connection of each kind.
func connect(t *testing.T, calls []call) {
	for _, call := range calls {
		if call.needs == toRead && strings.Contains(strings.ToLower(call.name), "get") || strings.Contains(call.name, "/backups/object") {
			require.NoError(t, call.try("own/"), call.name)
		}
	}
}

func TestNoCallGetsThroughWithARevokedCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leaked := c.issue(auth.Subject{Name: "leaked", Role: auth.Admin})
	calls := leaked.everyCall()
	connect(t, calls)
	c.must(c.admin.db().RevokeCertificate(t.Context(), strings.ToUpper(leaked.serial()), "leaked"))
	revoked := time.Now()
	require.NoError(t, auth.AddRevoked(c.vault.dir, leaked.serial()))
	leaked.requireShutOut(calls, revoked)

	// A node goes by what it has saved, even if no other is running.
	for i := range 3 {
		c.Stop(i)
	}
	c.Launch(0)
	require.Eventually(t, func() bool {
		_, err := wire.NewRoutingClient(c.servers.dial(0)).Nodes(t.Context(), &wire.NodesRequest{})
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	sound, _ := fetch(t, c.admin.web(), "https://"+c.http+"/ready", "")
	require.Equal(t, http.StatusServiceUnavailable, sound)
	refused, _ := fetch(t, leaked.web(), "https://"+c.http+"/ready", "")
	require.Zero(t, refused)
}

func TestNoCallGetsThroughWithAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	const life = 8 * time.Second
	c := startCluster(t, 1)
	c.admin.db()
	brief, end := c.issue(auth.Subject{Name: "brief", Role: auth.Admin, Lifetime: life}), time.Now().Add(life)
	calls := brief.everyCall()
	connect(t, calls)
	brief.requireShutOut(calls, end)
}

// plainGet encodes a get as a batch holds it: its ID, timestamp and timeout, and then its key.
func plainGet(r *wire.Request) []byte {
	head := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, r.Id), r.Get.Timestamp)
	return append(binary.LittleEndian.AppendUint32(head, r.TimeoutMs), r.Key...)
}
