package relay

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// Position is how far a receiver has come. Receivers store it as JSON.
type Position struct {
	// Owner is zero in a position of an earlier release.
	Owner Owner `json:"owner,omitzero"`
	// FirstRun stands in for the cursor of a new sink, until the cluster has given one.
	FirstRun time.Time      `json:"first_run,omitzero"`
	Cursor   waybill.Cursor `json:"cursor,omitempty"`
	// Resolved is the time up to which the receiver has every version, or zero if that is not known yet.
	Resolved waybill.Timestamp `json:"resolved,omitzero"`
	// Scan is set while the rows as of the cursor's time have yet to come.
	Scan *Scan `json:"scan,omitempty"`
}

// Scan is what is left of an initial scan.
type Scan struct {
	AsOf waybill.Timestamp `json:"as_of"`
	From []byte            `json:"from_base64"`
}

// ParsePosition returns nil if the data is none.
func ParsePosition(data []byte) *Position {
	var at Position
	if json.Unmarshal(data, &at) != nil || at.Cursor == "" && at.FirstRun.IsZero() {
		return nil
	}
	return &at
}

// Owner is the sink that a position belongs to. A cursor cannot say that: one from a scan fits every part, and none names a receiver.
type Owner struct {
	Name string `json:"name"`
	// Receiver and Span are digests, since a URL may hold a token, and keys may be long.
	Receiver string `json:"receiver"`
	Span     string `json:"span"`
	Part     string `json:"part"`
}

// NewOwner describes a sink.
func NewOwner(name, receiver string, span waybill.Span, part waybill.Part) Owner {
	return Owner{Name: name, Receiver: Digest(receiver), Span: Digest(string(span.From), string(span.To)), Part: fmt.Sprintf("%d/%d", max(part.Index, 1), max(part.Of, 1))}
}

// Digest returns a short text that differs whenever any of the parts does.
func Digest(parts ...string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", parts)))
}

// accept refuses the position of another sink, from which this one would pass over versions that it has never sent.
func (r *Relay) accept(at *Position) error {
	if at == nil || at.Owner == (Owner{}) || at.Owner == r.Owner {
		return nil
	}
	theirs := at.Owner
	refuse := func(why string) error {
		return api.Errorf(api.Code_REFUSED, "the position at %s belongs to the sink %s, %s", r.To.Place(), theirs.Name, why)
	}
	const apart = "give each sink a --name of its own, and a --state of its own if it has one"
	switch {
	case theirs.Span != r.Owner.Span:
		return refuse("which has another span: " + apart)
	case theirs.Part != r.Owner.Part:
		return refuse(fmt.Sprintf("which is part %s and not %s: %s", theirs.Part, r.Owner.Part, apart))
	}
	// The code holds for this one change, so it does no harm if it stays in the command.
	code := Digest(theirs.Name, theirs.Receiver, r.Owner.Name, r.Owner.Receiver)
	if r.Confirm == code {
		return nil
	}
	differs := "name"
	if theirs.Receiver != r.Owner.Receiver {
		differs = "receiver's URL"
	}
	return refuse(fmt.Sprintf("whose %s is another: %s. If this is that same sink, and its receiver still has all that it was sent, add --confirm %s", differs, apart, code))
}
