package blob

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tallowmere/waybill/internal/network/auth"
)

// peekedBytes is how much of a reply is looked at to tell who wrote it.
const peekedBytes = 16 << 10

var errNotS3 = errors.New("the endpoint does not answer like an S3 server")

// s3Replies refuses replies that no S3 server would give, such as the pages of a proxy that has lost
// its server. The library would take them for an object, its absence, an empty listing or a finished write.
// It also shows the blob server that its caller is no web page.
type s3Replies struct{ http.RoundTripper }

func (t s3Replies) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(auth.ProgramHeader, "1")
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if into, wanted := request.Context().Value(serverTimeKey{}).(*time.Time); wanted {
		if date, err := http.ParseTime(reply.Header.Get("Date")); err == nil {
			*into = date
		}
	}
	var genuine func(body []byte) bool
	switch succeeded := reply.StatusCode/100 == 2; {
	case reply.StatusCode == http.StatusNotFound:
		genuine = isErrorDocument
	case succeeded && request.URL.Query().Has("list-type"), succeeded && request.URL.Query().Has("versions"):
		genuine = isListing
	case succeeded && (request.Method == http.MethodPut || request.Method == http.MethodDelete):
		genuine = func(body []byte) bool { return len(bytes.TrimSpace(body)) == 0 }
	case succeeded && isHTML(reply.Header.Get("Content-Type")):
		genuine = func(body []byte) bool { return !isHTML(http.DetectContentType(body)) }
	default:
		return reply, nil
	}
	start, err := io.ReadAll(io.LimitReader(reply.Body, peekedBytes))
	if err == nil && !genuine(start) {
		err = errNotS3
	}
	if err != nil {
		reply.Body.Close()
		return nil, err
	}
	reply.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), reply.Body), reply.Body}
	return reply, nil
}

type serverTimeKey struct{}

// withServerTime has a request note the time of its reply, if that gives one. The library shows no such header.
func withServerTime(ctx context.Context, into *time.Time) context.Context {
	return context.WithValue(ctx, serverTimeKey{}, into)
}

func isHTML(contentType string) bool { return strings.HasPrefix(contentType, "text/html") }

func isErrorDocument(body []byte) bool {
	var document struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	return xml.Unmarshal(body, &document) == nil && document.Code != ""
}

func isListing(start []byte) bool {
	for decoder := xml.NewDecoder(bytes.NewReader(start)); ; {
		token, err := decoder.Token()
		if err != nil {
			return false
		}
		if root, ok := token.(xml.StartElement); ok {
			return root.Name.Local == "ListBucketResult" || root.Name.Local == "ListBucketV2Result" || root.Name.Local == "ListVersionsResult"
		}
	}
}
