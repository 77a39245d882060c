package payments

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

var (
	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 10_000}}
	errLost    = errors.New("the transaction must run again")
)

type object = map[string]any

// answer has the fields that a transfer uses, of all answers.
type answer struct {
	Value         string
	ReadTimestamp string `json:"read_timestamp"`
	Held          []object
	Error         struct{ Code, Message string }
}

func postJSON(ctx context.Context, node, path string, body object) (a answer, _ error) {
	text, _ := json.Marshal(body) // It always has a JSON form.
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node+"/v1/"+path, bytes.NewReader(text))
	if err != nil {
		return a, err
	}
	resp, err := httpClient.Do(req)
	if err != nil {
		return a, err
	}
	defer resp.Body.Close()
	if text, err = io.ReadAll(resp.Body); err != nil {
		return a, err
	}
	err = json.Unmarshal(text, &a)
	switch a.Error.Code {
	case "":
		return a, err
	case "conflict", "aborted":
		return a, errLost
	}
	return a, errors.New(a.Error.Message)
}

// httpTransfer follows docs/reference/api.md, under "Interactive transactions".
type httpTransfer struct {
	transfer
	node string
	// since is the first run's read timestamp.
	since string
}

func transferByHTTP(ctx context.Context, node string, locks bool, t transfer) (runs int, err error) {
	h := httpTransfer{transfer: t, node: node}
	for err = errLost; errors.Is(err, errLost); runs++ {
		var owner object
		if locks && runs > 0 {
			owner = object{"id": fmt.Sprint(rand.Uint64() | 1), "since": h.since, "conflicts": runs}
		}
		err = h.run(ctx, owner)
	}
	return runs, err
}

func (h *httpTransfer) run(ctx context.Context, owner object) (err error) {
	keys := h.keys()
	var reads []object
	for _, key := range keys {
		reads = append(reads, object{"key": string(key)})
	}
	commit, at := object{"id": fmt.Sprint("transfer-", rand.Uint64()), "reads": reads}, ""
	if owner != nil {
		var locked answer
		if locked, err = postJSON(ctx, h.node, "lock", object{"owner": owner, "keys": reads}); err != nil {
			return err
		}
		owner["several"], commit["lock_owner"], at = true, owner, locked.ReadTimestamp
		defer func() {
			if err != nil { // The locks would also end by themselves.
				_, _ = postJSON(ctx, h.node, "lock", object{"owner": owner, "release": locked.Held})
			}
		}()
	}
	put := func(key, value []byte) object {
		return object{"put": object{"key": string(key), "value": string(value)}}
	}
	writes := []object{put(h.entry())}
	for leg, key := range keys {
		get := object{"key": string(key)}
		if at != "" {
			get["as_of"] = at
		}
		row, err := postJSON(ctx, h.node, "get", get)
		if err != nil {
			return err
		}
		at, writes = cmp.Or(at, row.ReadTimestamp), append(writes, put(key, plus([]byte(row.Value), h.change(leg))))
	}
	time.Sleep(h.think)
	h.since, commit["read_timestamp"], commit["then"] = cmp.Or(h.since, at), at, writes
	_, err = postJSON(ctx, h.node, "txn", commit)
	return err
}
