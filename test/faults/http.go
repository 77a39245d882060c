package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
)

// httpStub makes the load's gRPC calls through a node's JSON API, as docs/reference/api.md has it.
type httpStub struct {
	api.KVClient
	address string
}

type object = map[string]any

// answer is any response, or one line of a scan's or a feed's.
type answer struct {
	Key, Value, Stamp string
	Timestamp         uint64 `json:",string"`
	ReadTimestamp     uint64 `json:"read_timestamp,string"`
	Import, Resolved  uint64 `json:",string"`
	Deleted, Done     bool
	Error             *struct{ Code, Message string }
}

func (a answer) row() *api.KeyValue {
	return &api.KeyValue{Key: []byte(a.Key), Value: []byte(a.Value), Timestamp: a.Timestamp}
}

func readAnswer(lines *json.Decoder) (a answer, err error) {
	if err = lines.Decode(&a); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	} else if err == nil && a.Error != nil {
		err = api.Errorf(api.Code(api.Code_value[strings.ToUpper(a.Error.Code)]), "%s", a.Error.Message)
	}
	return a, err
}

// post returns a response, which stays open until ctx ends.
func (s httpStub) post(ctx context.Context, path string, fields object) (*json.Decoder, http.Header, error) {
	body, err := json.Marshal(fields)
	if err != nil {
		return nil, nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, errors.New(err.Error()) // it may wrap io.EOF, which would pass for a scan's end
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	return json.NewDecoder(response.Body), response.Header, nil
}

func (s httpStub) call(ctx context.Context, path string, fields object) (answer, error) {
	lines, _, err := s.post(ctx, path, fields)
	if err != nil {
		return answer{}, err
	}
	return readAnswer(lines)
}

func (s httpStub) Get(ctx context.Context, in *api.GetRequest, _ ...grpc.CallOption) (*api.GetResponse, error) {
	fields := object{"key": string(in.GetKey())}
	if in.GetAsOf() != 0 {
		fields["as_of"] = strconv.FormatUint(in.GetAsOf(), 10)
	}
	if in.GetStamp() != "" {
		fields["stamp"] = in.GetStamp()
	}
	a, err := s.call(ctx, "/v1/get", fields)
	row := a.row()
	if row.Absent = api.HasCode(err, api.Code_NOT_FOUND); row.Absent {
		err = nil
	}
	return &api.GetResponse{Row: row, ReadTimestamp: a.ReadTimestamp, Stamp: a.Stamp}, err
}

func (s httpStub) Txn(ctx context.Context, in *api.TxnRequest, _ ...grpc.CallOption) (*api.TxnResponse, error) {
	var reads, writes []object
	for _, key := range in.GetReadKeys() {
		reads = append(reads, object{"key": string(key)})
	}
	for _, w := range in.GetWrites() {
		writes = append(writes, object{"put": object{"key": string(w.GetKey()), "value": string(w.GetValue())}})
	}
	fields := object{"id": in.GetId(), "read_timestamp": strconv.FormatUint(in.GetReadTimestamp(), 10), "reads": reads, "then": writes}
	if in.GetStamp() != "" {
		fields["stamp"] = in.GetStamp()
	}
	a, err := s.call(ctx, "/v1/txn", fields)
	return &api.TxnResponse{Timestamp: a.Timestamp}, err
}

func (s httpStub) Scan(ctx context.Context, in *api.ScanRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[api.ScanResponse], error) {
	lines, header, err := s.post(ctx, "/v1/scan", object{
		"from": string(in.GetSpan().GetFrom()), "to": string(in.GetSpan().GetTo()), "limit": in.GetLimit(), "reverse": in.GetReverse(),
	})
	at, _ := strconv.ParseUint(header.Get("Waybill-Read-Timestamp"), 10, 64) // a failure has none
	return httpStream[api.ScanResponse]{lines: lines, decode: func(a answer) *api.ScanResponse {
		return &api.ScanResponse{Rows: []*api.KeyValue{a.row()}, ReadTimestamp: at}
	}}, err
}

func (s httpStub) Changes(ctx context.Context, in *api.ChangesRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[api.ChangesResponse], error) {
	fields := object{"from": string(in.GetSpan().GetFrom()), "to": string(in.GetSpan().GetTo()), "since": strconv.FormatUint(in.GetSince(), 10)}
	if in.GetUnproven() {
		fields["unproven"] = true
	}
	if in.GetFollow() {
		fields["follow"] = true
	} else {
		fields["until"] = strconv.FormatUint(in.GetUntil(), 10)
	}
	lines, _, err := s.post(ctx, "/v1/changes", fields)
	return httpStream[api.ChangesResponse]{lines: lines, decode: func(a answer) *api.ChangesResponse {
		if a.Resolved != 0 {
			return &api.ChangesResponse{Resolved: a.Resolved}
		}
		return &api.ChangesResponse{Versions: []*api.Version{
			{Key: []byte(a.Key), Value: []byte(a.Value), Timestamp: a.Timestamp, Deleted: a.Deleted, Import: a.Import},
		}}
	}}, err
}

// httpStream gives a response for each line, up to the one that says that it is the last.
type httpStream[Response any] struct {
	grpc.ClientStream
	lines  *json.Decoder
	decode func(answer) *Response
}

func (s httpStream[Response]) Recv() (*Response, error) {
	a, err := readAnswer(s.lines)
	if err != nil {
		return nil, err
	}
	if a.Done {
		return nil, io.EOF
	}
	return s.decode(a), nil
}
