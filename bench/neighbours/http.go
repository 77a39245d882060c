package neighbours

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// A program has up to httpConnections to a node. Further calls wait for one.
const httpConnections = 512

type httpClient struct {
	*http.Client
	nodes []string
}

type object = map[string]any

// line has the fields of all answers. The ledger's keys are text, and its values need not be.
type line struct {
	Key, Value    string
	Binary        []byte `json:"value_base64"`
	Timestamp     uint64 `json:",string"`
	ReadTimestamp string `json:"read_timestamp"`
	Rows          json.Number
	Done          bool
	Error         *refusal
}

type refusal struct{ Code, Message string }

func (r *refusal) Error() string { return r.Message }

func (l line) row() ledger.Row {
	if l.Binary == nil {
		l.Binary = []byte(l.Value)
	}
	return ledger.Row{Key: []byte(l.Key), Value: l.Binary, Timestamp: l.Timestamp}
}

func newHTTPClient(t Target) httpClient {
	return httpClient{nodes: t.HTTP, Client: &http.Client{Transport: &http.Transport{
		MaxConnsPerHost: httpConnections, MaxIdleConnsPerHost: httpConnections, DisableCompression: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return t.dial(ctx, address) },
	}}}
}

func (c httpClient) Close() error {
	c.CloseIdleConnections()
	return nil
}

// lines posts a request to any node, and decodes the lines of the answer that skip, unless nil, leaves. It returns the last.
func (c httpClient) lines(ctx context.Context, path string, request object, skip func(text []byte) bool) (last line, _ error) {
	body, _ := json.Marshal(request) // It always has a JSON form.
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.nodes[rand.IntN(len(c.nodes))]+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return last, err
	}
	resp, err := c.Do(req)
	if err != nil {
		return last, err
	}
	defer resp.Body.Close()
	lines := bufio.NewScanner(resp.Body)
	for lines.Scan() {
		if text := bytes.TrimSpace(lines.Bytes()); len(text) > 0 && (skip == nil || !skip(text)) {
			if err := json.Unmarshal(text, &last); err != nil {
				return last, fmt.Errorf("%w in %s", err, text)
			}
		}
	}
	if last.Error != nil {
		return last, last.Error
	}
	return last, lines.Err()
}

// rows is lines for an answer that has a row or a version in each.
func (c httpClient) rows(ctx context.Context, path string, request object, take func(text []byte)) error {
	last, err := c.lines(ctx, path, request, func(text []byte) bool {
		isRow := bytes.HasPrefix(text, []byte(`{"key"`))
		if isRow {
			take(text)
		}
		return isRow
	})
	if err == nil && !last.Done {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c httpClient) Get(ctx context.Context, key []byte) (ledger.Row, error) {
	found, err := c.lines(ctx, "get", object{"key": string(key)}, nil)
	return found.row(), err
}

func (c httpClient) Last(ctx context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	var garbled error
	err := c.rows(ctx, "scan", object{"prefix": string(prefix), "reverse": true, "limit": n}, func(text []byte) {
		var l line
		garbled = errors.Join(garbled, json.Unmarshal(text, &l))
		rows = append(rows, l.row())
	})
	return rows, errors.Join(err, garbled)
}

func (c httpClient) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	for {
		t := &httpTxn{httpClient: c, ctx: ctx}
		if err := body(t); err != nil {
			return 0, err
		}
		answer, err := c.lines(ctx, "txn", object{"read_timestamp": t.at, "reads": t.reads, "then": t.writes}, nil)
		switch refused, _ := errors.AsType[*refusal](err); {
		case err == nil || refused != nil && refused.Code == "overloaded":
			return answer.Timestamp, err
		case refused == nil || refused.Code != "conflict":
			return 0, unsettled(err)
		}
	}
}

// httpTxn takes no locks, and takes all reads to come before the writes.
type httpTxn struct {
	httpClient
	ctx           context.Context //nolint:containedctx // That of the transaction.
	at            string
	reads, writes []object
}

func (t *httpTxn) GetForUpdate(key []byte) ([]byte, error) {
	request := object{"key": string(key)}
	if t.at != "" {
		request["as_of"] = t.at
	}
	found, err := t.lines(t.ctx, "get", request, nil)
	t.at, t.reads = found.ReadTimestamp, append(t.reads, object{"key": string(key)})
	return found.row().Value, err
}

func putOf(key, value []byte) object {
	return object{"put": object{"key": string(key), "value_base64": value}}
}

func (t *httpTxn) Put(key, value []byte) error {
	t.writes = append(t.writes, putOf(key, value))
	return nil
}

func (t *httpTxn) Delete(key []byte) error {
	t.writes = append(t.writes, object{"delete": object{"key": string(key)}})
	return nil
}

func (c httpClient) put(ctx context.Context, key, value []byte) error {
	_, err := c.lines(ctx, "txn", object{"then": []object{putOf(key, value)}}, nil)
	return err
}

func (c httpClient) count(ctx context.Context, s span, progress func(int)) error {
	answer, err := c.lines(ctx, "count", object{"from": s.from, "to": s.to}, nil)
	if err != nil {
		return err
	}
	rows, err := answer.Rows.Int64()
	progress(int(rows))
	return err
}

func (c httpClient) scan(ctx context.Context, s span, progress func(int)) error {
	return c.rows(ctx, "scan", object{"from": s.from, "to": s.to}, func([]byte) { progress(1) })
}

func (c httpClient) follow(ctx context.Context, s span, progress func(int)) error {
	return c.rows(ctx, "changes", object{"from": s.from, "to": s.to, "follow": true}, func([]byte) { progress(1) })
}
