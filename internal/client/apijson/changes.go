package apijson

import (
	"io"
	"strconv"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// ReadChanges reads {"prefix", "from", "to", "since", "cursor", "until", "follow", "part", "stamp", "unproven"}.
func ReadChanges(r io.Reader) (*api.ChangesRequest, error) {
	var in struct {
		spanFields
		Since     *string `json:"since"`
		Until     *string `json:"until"`
		Follow    bool    `json:"follow"`
		Cursor    *string `json:"cursor"`
		Part      *string `json:"part"`
		Resolving *string `json:"resolving"`
		Stamp     string  `json:"stamp"`
		Unproven  bool    `json:"unproven"`
	}
	p := parser{decode(r, &in)}
	req := &api.ChangesRequest{
		Span: p.span(in.spanFields), Since: p.time(in.Since), Until: p.time(in.Until), Follow: in.Follow, Resolving: p.time(in.Resolving),
		Stamp: in.Stamp, Unproven: in.Unproven, Relative: in.Since != nil && IsRelative(*in.Since),
	}
	if in.Cursor != nil {
		// A consumer that has lost its cursor must not follow from the present in silence.
		if *in.Cursor == "" {
			return nil, invalid("the cursor is empty; leave it out to start at a time")
		}
		req.Cursor = *in.Cursor
	}
	if in.Part != nil {
		part, err := rows.ParsePart(*in.Part)
		if err != nil {
			return nil, invalid("%v", err)
		}
		req.Part, req.Parts = part.Index, part.Of
	}
	return req, p.err
}

// Change is a line of a change feed that holds a version.
func Change(v *api.Version) Object {
	o := make(Object, 0, 4).Bytes("key", v.Key)
	if v.Deleted {
		o = o.With("deleted", true)
	} else {
		o = o.Bytes("value", v.Value)
	}
	return o.Time("timestamp", v.Timestamp).Import(v.Import).Author(v.Author)
}

// Resolved is the line that says that a change feed has given every version up to a time.
func Resolved(t hlc.Timestamp, cursor string) Object {
	return Object{}.Time("resolved", t).With("cursor", cursor)
}

// Cursor is the line that says only where a change feed goes on.
func Cursor(cursor string) Object { return Object{}.With("cursor", cursor) }

// Import adds the job that wrote a version, unless a transaction did.
func (o Object) Import(job uint64) Object {
	if job == 0 {
		return o
	}
	return o.With("import", strconv.FormatUint(job, 10))
}

// Stamp adds the stamp that goes with an answer's time, if it has one.
func (o Object) Stamp(stamp string) Object {
	if stamp == "" {
		return o
	}
	return o.With("stamp", stamp)
}

// Author adds the name in the certificate that wrote something, if there was one.
func (o Object) Author(name string) Object {
	if name == "" {
		return o
	}
	return o.With("author", name)
}
