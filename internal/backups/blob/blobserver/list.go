package blobserver

import (
	"encoding/base64"
	"encoding/xml"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

const maxKeysPerPage = 1000

// listing is one page of ListObjectsV2.
type listing struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name                  string
	Prefix                string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	MaxKeys               int
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []struct{ Prefix string }
}

type listedObject struct {
	Key          string
	LastModified string
	ETag         string
	Size         int64
}

func (s *Server) list(w http.ResponseWriter, bucket string, query url.Values) error {
	page := &listing{Name: bucket, MaxKeys: maxKeysPerPage}
	if query.Get("encoding-type") == "url" {
		page.EncodingType = "url"
	}
	if query.Has("max-keys") {
		limit, err := strconv.Atoi(query.Get("max-keys"))
		if err != nil || limit < 1 {
			return errBadMaxKeys
		}
		page.MaxKeys = min(limit, maxKeysPerPage)
	}
	resume, err := base64.RawURLEncoding.DecodeString(query.Get("continuation-token"))
	if err != nil {
		return errBadToken
	}
	prefix, delimiter := query.Get("prefix"), query.Get("delimiter")
	page.Prefix, page.Delimiter = page.encode(prefix), page.encode(delimiter)

	after := max(string(resume), query.Get("start-after"))
	err = s.files.walk(walk{bucket: bucket, prefix: prefix, after: after, visit: func(key string, info fs.FileInfo) error {
		switch {
		case key <= after:
		case page.KeyCount == page.MaxKeys:
			page.IsTruncated = true
			page.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(after))
			return fs.SkipAll
		default:
			after = page.add(key, info, prefix, delimiter)
		}
		return nil
	}})
	if err != nil {
		return err
	}
	writeXML(w, http.StatusOK, page)
	return nil
}

// add lists key, or the group that it falls into, and returns the point to continue after.
func (l *listing) add(key string, info fs.FileInfo, prefix, delimiter string) string {
	l.KeyCount++
	if head, _, grouped := strings.Cut(key[len(prefix):], delimiter); grouped && delimiter != "" {
		group := prefix + head + delimiter
		l.CommonPrefixes = append(l.CommonPrefixes, struct{ Prefix string }{l.encode(group)})
		return group + "\xff" // above every UTF-8 key in the group
	}
	l.Contents = append(l.Contents, listedObject{
		Key:          l.encode(key),
		LastModified: info.ModTime().UTC().Format("2006-01-02T15:04:05.000Z"),
		ETag:         etag(info),
		Size:         info.Size(),
	})
	return key
}

func (l *listing) encode(s string) string {
	if l.EncodingType == "url" {
		return url.QueryEscape(s)
	}
	return s
}
