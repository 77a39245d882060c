package apijson_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func TestOutput(t *testing.T) {
	notCovered := &api.Error{Code: api.Code_NOT_COVERED, Message: "too old", Windows: []*api.Window{{Start: 5, End: 9}}}
	for want, object := range map[string]apijson.Object{
		`{"key":"a<b","value":""}`:                          apijson.Row([]byte("a<b"), nil),
		`{"key_base64":"/w==","value":"é\n"}`:               apijson.Row([]byte{0xff}, []byte("é\n")),
		`{"timestamp":"9007199254740993","deleted":true}`:   apijson.Version(1<<53+1, nil, true),
		`{"timestamp":"7","value_base64":"gA=="}`:           apijson.Version(7, []byte{0x80}, false),
		`{"from":"","to":""}`:                               apijson.Span(nil, nil),
		`{"state":"aborted"}`:                               apijson.Outcome("aborted", 0),
		`{"error":{"code":"conflict","message":"put: no"}}`: apijson.Error(fmt.Errorf("put: %w", api.Errorf(api.Code_CONFLICT, "no"))),

		`{"error":{"code":"not_covered","message":"too old","windows":[{"start":"5","end":"9"}]}}`: apijson.Error(notCovered),
	} {
		var out strings.Builder
		require.NoError(t, apijson.Write(&out, object))
		require.Equal(t, want+"\n", out.String())
	}
}

// No time may come out as zero, which would read the present in its place.
func TestParseTime(t *testing.T) {
	now := time.Unix(1000, 0)
	for text, want := range map[string]hlc.Timestamp{
		"1799109366000000001":                   1799109366000000001,
		"1970-01-01T01:00:02.5+01:00":           2_500_000_000,
		"-5m":                                   700_000_000_000,
		"1970-01-01 09:00:02+0900":              2_000_000_000,
		"1970-01-01 9:01 +09":                   60_000_000_000,
		"1970-01-01t00:01z":                     60_000_000_000,
		"1970-01-01 00:00:02,5 UTC":             2_500_000_000,
		"1970-01-01 05:30:02 GMT+05:30":         2_000_000_000,
		"1969-12-31 19:00:02 -0500 EST":         2_000_000_000,
		" 7 (1970-01-01T00:00:00.000000007Z)\n": 7,
		"'1799109366000000001":                  1799109366000000001,
		hlc.Format(1799109366000000001):         1799109366000000001,
		"-0.01d":                                136_000_000_000,
		"-0w0d5m":                               700_000_000_000,
		"-0s":                                   1000_000_000_000,
		"0":                                     1,
		"1970-01-01T00:00:00Z":                  1,
		"0001-01-01T00:00:00Z":                  1,
		"-1000h":                                1,
		"9999-01-01T00:00:00Z":                  hlc.Max,
		"999999999999999999999999999999":        hlc.Max,
	} {
		got, err := apijson.ParseTime(text, now)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for _, text := range []string{"", "5m", "-5", "latest", "2027-01-05", "2027-01-05 14:05", "2027-01-05 14:05 CST", "2027-02-30 14:05Z", "01/05/2027", "30d", "-1.2.3d", "1.5", "999999999999999999999999x"} {
		_, err := apijson.ParseTime(text, now)
		require.True(t, api.HasCode(err, api.Code_INVALID), "%q gave %v", text, err)
	}
}

const fullTxn = `{"id":"x","if":[{"key":"a","value":""},{"key_base64":"/w==","absent":true}],
	"then":[{"put":{"key":"a","value_base64":"gA=="}},{"delete":{"key":"b"}},{"add":{"key":"n","delta":"-9007199254740993"}}],
	"get":[{"key":"g"}],"read_timestamp":"12","reads":[{"key":"r"},{"prefix":"p/"},{"from":"f","to":""}]}`

func TestReadTxn(t *testing.T) {
	req, err := apijson.ReadTxn(strings.NewReader("\uFEFF" + fullTxn + "\n"))
	require.NoError(t, err)
	require.Equal(t, &api.TxnRequest{
		Id:         "x",
		Conditions: []*api.TxnRequest_Condition{{Key: []byte("a"), Value: []byte{}}, {Key: []byte{0xff}, Absent: true}},
		Writes: []*api.TxnRequest_Write{
			{Key: []byte("a"), Value: []byte{0x80}},
			{Kind: api.TxnRequest_Write_DELETE, Key: []byte("b")},
			{Kind: api.TxnRequest_Write_ADD, Key: []byte("n"), Delta: -(1<<53 + 1)},
		},
		Gets:          [][]byte{[]byte("g")},
		ReadTimestamp: 12,
		ReadKeys:      [][]byte{[]byte("r")},
		ReadSpans:     []*api.KeySpan{{From: []byte("p/"), To: []byte("p0")}, {From: []byte("f"), To: []byte{}}},
	}, req)
}

func TestReadTxnRefusesWhatItWouldHaveToGuess(t *testing.T) {
	for text, cause := range map[string]string{
		``:                         "JSON object",
		`null`:                     "JSON object",
		`{"then":[`:                "not valid",
		`{"iff":[]}`:               `unknown field "iff"`,
		`{} {}`:                    "more after",
		`{"id":""}`:                "cannot be empty",
		"{\"id\":\"\xff\"}":        "UTF-8",
		`{"if":[{"key":"a"}]}`:     "either",
		`{"then":[{}]}`:            "exactly one",
		`{"then":[{"delete":{}}]}`: `"key" is missing`,
		`{"read_timestamp":12}`:    `"read_timestamp" cannot be a JSON number`,

		`{"if":[{"key":"a","value":"v"}],"if":[]}`:                           "twice",
		`{"then":[{"put":{"key":"a","value":"\ud800"}}]}`:                    "surrogate",
		`{"if":[{"key":"a","value":"v","absent":true}]}`:                     "either",
		`{"then":[{"put":{"key":"a"}}]}`:                                     `no "value"`,
		`{"then":[{"put":{"key":"a","value":5}}]}`:                           `"value" cannot be a JSON number`,
		`{"then":[{"put":{"key":"a","value":"v","value_base64":"dg=="}}]}`:   "not both",
		`{"then":[{"put":{"key":"a","value_base64":"!"}}]}`:                  "base64",
		`{"then":[{"put":{"key":"a","value":"v"},"delete":{"key":"b"}}]}`:    "exactly one",
		`{"then":[{"add":{"key":"a","delta":1.5}}]}`:                         "64-bit integer",
		`{"read_timestamp":"1","reads":[{"key":"a","prefix":"a"}]}`:          "not both",
		`{"read_timestamp":"1","reads":[{"prefix":"a","from":"a","to":""}]}`: "not both",
	} {
		_, err := apijson.ReadTxn(strings.NewReader(text))
		require.ErrorContains(t, err, cause, text)
		require.True(t, api.HasCode(err, api.Code_INVALID), text)
	}
}

func TestEscapesThatAreText(t *testing.T) {
	req, err := apijson.ReadGet(strings.NewReader(`{"key":"\ud83d\ude9a \\ud800 \ufffd"}`), func(int) error { return nil })
	require.NoError(t, err)
	require.Equal(t, "🚚 \\ud800 \uFFFD", string(req.Key))
}

func FuzzReadTxn(f *testing.F) {
	f.Add(fullTxn)
	f.Fuzz(func(t *testing.T, text string) {
		req, err := apijson.ReadTxn(strings.NewReader(text))
		if err != nil {
			require.True(t, api.HasCode(err, api.Code_INVALID), err)
			return
		}
		require.NotContains(t, req.Writes, (*api.TxnRequest_Write)(nil))
	})
}

// A request of over 64 KiB is read in pieces, and must come out as it would have whole.
func TestLargeRequestsReadLikeSmallOnes(t *testing.T) {
	padded := func(text string) io.Reader {
		return strings.NewReader("\uFEFF" + strings.Replace(text, "{", "{"+strings.Repeat(" ", 100<<10), 1))
	}
	want, err := apijson.ReadTxn(strings.NewReader(fullTxn))
	require.NoError(t, err)
	got, err := apijson.ReadTxn(padded(fullTxn))
	require.NoError(t, err)
	require.True(t, proto.Equal(want, got), got)

	for text, cause := range map[string]string{
		`{"if":[],"IF":[]}`:                  "twice",
		`{"get":[{"key":"a","key":"b"}]}`:    "twice",
		`{"els":[]}`:                         "unknown field",
		`{"then":{}}`:                        "array",
		`{"get":[{"key":"\ud800"}]}`:         "surrogate",
		"{\"id\":\"\xff\"}":                  "UTF-8",
		`{"get":[{"key":"a"}]`:               "not valid",
		`{"get":[{"key":"a"} {"key":"b"}]}`:  "not valid",
		`{"get":[{"key":"a"},]}`:             "not valid",
		`{"get":null,"id":"a"} {"get":null}`: "more after",
	} {
		_, err := apijson.ReadTxn(padded(text))
		require.ErrorContains(t, err, cause, text)
		require.True(t, api.HasCode(err, api.Code_INVALID), text)
	}

	const rows = 20_000
	var text strings.Builder
	for i := range rows {
		fmt.Fprintf(&text, `,{"key":"%d"}`, i)
	}
	got, err = apijson.ReadTxn(strings.NewReader(`{"get":[` + text.String()[1:] + `]}`))
	require.NoError(t, err)
	require.Len(t, got.Gets, rows)
	for i, key := range got.Gets {
		require.Equal(t, strconv.Itoa(i), string(key))
	}
}

func TestOversizedRequestsAreNotReadToTheirEnd(t *testing.T) {
	put := `{"put":{"key":"a","value":"` + strings.Repeat("v", 1000) + `"}},`
	for _, text := range []string{
		`{"then":[` + strings.Repeat(put, 30_000),
		`{"then":[{"put":{"key":"a","value":"` + strings.Repeat("v", 30<<20),
	} {
		r := strings.NewReader(text)
		_, err := apijson.ReadTxn(r)
		require.ErrorContains(t, err, "limit")
		require.Greater(t, r.Len(), 10<<20)
	}
}

func TestRequestThatTakesTooLongIsNotCalledInvalid(t *testing.T) {
	for _, gets := range []int{0, 100_000} {
		for _, cause := range []error{context.DeadlineExceeded, context.Canceled, os.ErrDeadlineExceeded} {
			head := strings.NewReader(`{"get":[` + strings.Repeat(`{"key":"k"},`, gets))
			_, err := apijson.ReadTxn(io.MultiReader(head, iotest.ErrReader(cause)))
			require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), "%v", err)
		}
	}
}

// Bug 2560.
func TestLargeRequestThatStallsBeforeOrAfterItsObjectIsNotCalledInvalid(t *testing.T) {
	whole := `{"get":[` + strings.Repeat(`{"key":"k"},`, 6000) + `{"key":"k"}]}`
	for _, text := range []string{whole, strings.Repeat(" ", len(whole))} {
		_, err := apijson.ReadTxn(io.MultiReader(strings.NewReader(text), iotest.ErrReader(context.DeadlineExceeded)))
		require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), "%v", err)
	}
}

// Bug 1314.
func TestNullDoesNotMakeAnotherCall(t *testing.T) {
	_, err := apijson.ReadTxn(strings.NewReader(`{"id":null,"then":[{"add":{"key":"a","delta":1}}]}`))
	require.ErrorContains(t, err, `"id" is null`)
	for _, field := range []string{"if", "reads", "read_timestamp"} {
		for _, size := range []int{1, 100 << 10} { // A large request is read in pieces.
			_, err = apijson.ReadTxn(strings.NewReader(`{"` + field + `":null,"then":[{"put":{"key":"a","value":"` + strings.Repeat("v", size) + `"}}]}`))
			require.ErrorContains(t, err, "is null", field)
		}
	}
	_, err = apijson.ReadScan(strings.NewReader(`{"limit":null}`))
	require.ErrorContains(t, err, `"limit" is null`)
	for _, field := range []string{"cursor", "since", "until", "part", "prefix", "from", "to", "prefix_base64"} {
		_, err = apijson.ReadChanges(strings.NewReader(`{"follow":true,"` + field + `":null}`))
		require.ErrorContains(t, err, "is null", field)
	}
}
