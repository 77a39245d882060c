package apijson

import (
	"io"
	"time"

	"github.com/tallowmere/waybill/api"
)

// The default and the longest time for which a wait over HTTP is held.
const (
	defaultWait = 30 * time.Second
	longestWait = 24 * time.Hour
)

// ReadWait reads {"key", "after", "stamp", "unproven", "timeout"}.
func ReadWait(r io.Reader) (_ *api.WaitRequest, timeout time.Duration, err error) {
	var in struct {
		keyFields
		After    *string `json:"after"`
		Stamp    string  `json:"stamp"`
		Unproven bool    `json:"unproven"`
		Timeout  *string `json:"timeout"`
	}
	p := parser{decode(r, &in)}
	req := &api.WaitRequest{
		Key: p.key(in.keyFields), After: p.time(in.After), Stamp: in.Stamp, Unproven: in.Unproven, Relative: in.After != nil && IsRelative(*in.After),
	}
	if timeout = defaultWait; in.Timeout != nil {
		if timeout, err = time.ParseDuration(*in.Timeout); err != nil || timeout < 0 || timeout > longestWait {
			p.fail(`the timeout must be a duration from "0s" to "24h"`)
		}
	}
	return req, timeout, p.err
}

// Waited is the answer to a wait.
func Waited(resp *api.WaitResponse) Object {
	if resp.Version == nil {
		return Object{}.With("timed_out", true)
	}
	return Change(resp.Version)
}

// ReadHistory reads {"key", "as_of", "stamp", "after"}.
func ReadHistory(r io.Reader) (*api.HistoryRequest, error) {
	var in struct {
		keyFields
		AsOf  *string `json:"as_of"`
		Stamp string  `json:"stamp"`
		After *string `json:"after"`
	}
	p := parser{decode(r, &in)}
	req := &api.HistoryRequest{Key: p.key(in.keyFields), AsOf: p.time(in.AsOf), Stamp: in.Stamp, After: p.time(in.After)}
	return req, p.err
}

// History is a page of a key's versions.
func History(resp *api.HistoryResponse) Object {
	versions := make([]Object, len(resp.Versions))
	for i, v := range resp.Versions {
		versions[i] = Version(v.Timestamp, v.Value, v.Deleted).Import(v.Import).Author(v.Author)
	}
	object := Object{}.With("versions", versions).Time("read_timestamp", resp.ReadTimestamp).Stamp(resp.Stamp)
	if resp.Next != 0 {
		object = object.Time("next", resp.Next)
	}
	return object
}
