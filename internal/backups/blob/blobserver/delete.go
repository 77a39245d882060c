package blobserver

import (
	"encoding/xml"
	"io"
	"net/http"

	"github.com/tallowmere/waybill/internal/backups/blob"
)

const maxDeletionBytes = 2 << 20

var errBadDeletion = fail(http.StatusBadRequest, "MalformedXML", "a deletion must be XML of at most 2 MiB that names 1 to 1000 keys")

type namedObject struct {
	Key string
	// Conditions are any further elements, such as a version or an ETag.
	Conditions []struct{} `xml:",any"`
}

// deleteMany serves DeleteObjects. It fails as a whole, and may then have deleted some.
func (s *Server) deleteMany(w http.ResponseWriter, r *http.Request, bucket string) error {
	body, err := payload(r)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(body, maxDeletionBytes+1))
	if err != nil {
		return err
	}
	var request struct {
		Quiet  bool
		Object []namedObject
	}
	if len(text) > maxDeletionBytes || xml.Unmarshal(text, &request) != nil || len(request.Object) == 0 || len(request.Object) > blob.DeleteBatch {
		return errBadDeletion
	}
	var names []string
	for _, object := range request.Object {
		if len(object.Conditions) > 0 {
			return errUnsupported
		} else if blob.CheckName(object.Key) != nil {
			return errBadKey
		}
		names = append(names, bucket+"/"+object.Key)
	}
	if err := s.files.remove(names...); err != nil {
		return err
	}
	var result struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
		Deleted []namedObject
	}
	if !request.Quiet {
		result.Deleted = request.Object
	}
	writeXML(w, http.StatusOK, result)
	return nil
}
