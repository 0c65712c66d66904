// Package blobs3 is the blob.Store over the S3 API. The server must list
// consistently and honour If-None-Match on PUT, as Amazon S3 and MinIO do.
// format_doc.go describes the objects.
package blobs3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
)

const (
	sizeHeader = "X-Amz-Meta-Shardlog-Size"
	// maxKeys is S3's limit on a page of a listing.
	maxKeys = 1000
	// maxTries is low because callers retry, and have deadlines of their own.
	maxTries = 3
	// A server that keeps objects as files, as versitygw does, removes a folder with its last object. A put
	// into that folder at that moment is refused with folderRace, and is made again up to folderTries times.
	folderRace, folderTries = "ExistingObjectIsDirectory", 8
)

// Store keeps objects under one prefix of one bucket.
type Store struct {
	client minio.Core
	bucket string
	prefix string // empty, or ends in a slash
}

var _ blob.Claimable = (*Store)(nil)

// Put implements blob.Store.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, data, false)
}

// Replace repairs a damaged object in one step. data must be what the name was first put
// with, since a request that timed out may still take effect at any later time.
func (s *Store) Replace(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, data, true)
}

func (s *Store) put(ctx context.Context, name string, data []byte, replace bool) error {
	if err := blob.CheckPut(name, data); err != nil {
		return err
	}
	body := interleave(checksum.Seal(name, data))
	digest := md5.Sum(body) // the one upload check that every S3 server makes
	options := minio.PutObjectOptions{
		UserMetadata:         map[string]string{sizeHeader: strconv.Itoa(len(data))},
		DisableContentSha256: true,
	}
	if !replace {
		options.SetMatchETagExcept("*")
	}
	var err error
	for range folderTries {
		_, err = s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(body), int64(len(body)),
			base64.StdEncoding.EncodeToString(digest[:]), "", options)
		if minio.ToErrorResponse(err).Code != folderRace {
			break
		}
	}
	switch status := minio.ToErrorResponse(err).StatusCode; {
	case replace:
	case status == http.StatusPreconditionFailed:
		compared := s.compare(ctx, name, data)
		if errors.Is(compared, blob.ErrNotFound) {
			return fmt.Errorf("%w: %s", blob.ErrConflict, name)
		}
		return compared
	case err != nil && status == 0:
		// A server may refuse a name that is taken before it has read the body, and hang
		// up. Its reply is then lost, on every try, so only the object can tell.
		compared := s.compare(ctx, name, data)
		if compared == nil || errors.Is(compared, blob.ErrConflict) {
			return compared
		}
	}
	return classify(ctx, name, err)
}

// compare returns nil if the object holds data, and blob.ErrConflict if it holds anything else.
func (s *Store) compare(ctx context.Context, name string, data []byte) error {
	stored, err := s.Get(ctx, name, 0, blob.ToEnd)
	if err == nil && !bytes.Equal(stored, data) {
		return fmt.Errorf("%w: %s", blob.ErrConflict, name)
	}
	return err
}

// Get implements blob.Store, with one request for all but empty or bad ranges.
func (s *Store) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := blob.CheckName(name); err != nil {
		return nil, err
	}
	limit, err := blob.RangeEnd(blob.MaxObjectBytes, offset, length)
	if err != nil {
		return nil, err
	}
	if limit == offset {
		return nil, s.checkEmptyRange(ctx, name, offset, length)
	}
	var options minio.GetObjectOptions
	if from, to := checksum.Widen(blob.MaxObjectBytes, offset, limit); from > 0 || length != blob.ToEnd {
		options.SetRange(storedBytes(from), storedBytes(to)-1) // cannot fail: from < to
	}
	body, _, header, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, s.checkEmptyRange(ctx, name, offset, length)
	}
	if err != nil {
		return nil, classify(ctx, name, err)
	}
	defer body.Close()
	size, end, err := resolve(name, header, offset, length)
	if err != nil {
		return nil, err
	}
	from, to := checksum.Widen(size, offset, end)
	stored := make([]byte, storedBytes(to-from))
	if header.Get("Content-Length") != strconv.Itoa(len(stored)) {
		return nil, fmt.Errorf("%w: %s is not as long as it says", blob.ErrDamaged, name)
	}
	if _, err := io.ReadFull(body, stored); err != nil {
		return nil, classify(ctx, name, err)
	}
	span := separate(stored, from)
	if !span.Intact(name) {
		return nil, fmt.Errorf("%w: %s: checksum mismatch", blob.ErrDamaged, name)
	}
	return span.Trim(offset, end), nil
}

// checkEmptyRange handles a read for which S3 has no bytes to give.
func (s *Store) checkEmptyRange(ctx context.Context, name string, offset, length int64) error {
	info, err := s.client.StatObject(ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound { // only the reply to a GET says what is missing
		var body io.ReadCloser
		body, _, info.Metadata, err = s.client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
		if err == nil {
			body.Close()
		}
	}
	if err != nil {
		return classify(ctx, name, err)
	}
	_, end, err := resolve(name, info.Metadata, offset, length)
	if err == nil && end > offset {
		return fmt.Errorf("%w: %s is not as long as it says", blob.ErrDamaged, name)
	}
	return err
}

// resolve goes by the size that the writer gave, so that a shortened object is
// never taken for a whole one.
func resolve(name string, header http.Header, offset, length int64) (size, end int64, err error) {
	size, err = strconv.ParseInt(header.Get(sizeHeader), 10, 64)
	if err != nil || size < 0 || size > blob.MaxObjectBytes {
		return 0, 0, fmt.Errorf("%w: %s has no valid %s", blob.ErrDamaged, name, sizeHeader)
	}
	end, err = blob.RangeEnd(size, offset, length)
	return size, end, err
}

// List implements blob.Store.
func (s *Store) List(ctx context.Context, prefix, after string, limit int) (blob.Listing, error) {
	page, _, err := s.ListSizes(ctx, prefix, after, limit)
	return page, err
}

// ListSizes is List, and also says how many bytes of data each of the objects has now.
func (s *Store) ListSizes(ctx context.Context, prefix, after string, limit int) (page blob.Listing, sizes []int64, err error) {
	if err := blob.CheckLimit(limit); err != nil {
		return blob.Listing{}, nil, err
	}
	limit = min(limit, maxKeys-1)
	options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, MaxKeys: limit + 1}
	if after != "" {
		options.StartAfter = s.prefix + after
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return blob.Listing{}, nil, classify(ctx, prefix, object.Err)
		}
		name := strings.TrimPrefix(object.Key, s.prefix)
		if blob.CheckName(name) != nil { // a console's folder marker, say
			continue
		}
		page.More = len(page.Names) == limit
		if page.More {
			break
		}
		page.Names = append(page.Names, name)
		sizes = append(sizes, dataBytes(object.Size))
	}
	if err := ctx.Err(); err != nil { // the iterator may just stop
		return blob.Listing{}, nil, err
	}
	return page, sizes, nil
}

// Erase implements blob.Store. When a deleted object's bytes go is up to the service.
func (*Store) Erase(context.Context, string) error { return nil }

// Delete implements blob.Store.
func (s *Store) Delete(ctx context.Context, names []string) error {
	if err := blob.CheckNames(names); err != nil {
		return err
	}
	objects := make([]minio.ObjectInfo, len(names))
	for i, name := range names {
		objects[i].Key = s.prefix + name
	}
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return classify(ctx, "delete", err)
	}
	for result := range results {
		if failed := classify(ctx, result.ObjectName, result.Err); !errors.Is(failed, blob.ErrNotFound) {
			err = cmp.Or(err, failed)
		}
	}
	return cmp.Or(ctx.Err(), err)
}

// ErrDenied is blob.ErrUnavailable because credentials are missing or refused, which seldom passes by itself.
var ErrDenied = fmt.Errorf("%w: check the credentials", blob.ErrUnavailable)

// classify takes only the store's own "no such key" for absence: a missing bucket, a refused
// request or a proxy's 404 says nothing about the object.
func classify(ctx context.Context, name string, err error) error {
	reply := minio.ToErrorResponse(err)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case reply.StatusCode == http.StatusNotFound && reply.XMLName.Local == "": // the library has made its code up
		return fmt.Errorf("%w: %s: the endpoint answered 404 without an S3 error: check its address, and any proxy", blob.ErrUnavailable, name)
	case reply.Code == minio.NoSuchKey:
		return fmt.Errorf("%w: %s", blob.ErrNotFound, name)
	case reply.StatusCode == http.StatusInsufficientStorage:
		return fmt.Errorf("%w: %s: %v", blob.ErrFull, name, err)
	case reply.StatusCode == http.StatusForbidden || reply.StatusCode == http.StatusUnauthorized || reply.Code == "ExpiredToken" || reply.Code == "InvalidToken":
		return fmt.Errorf("%w: %s: %v (%s)", ErrDenied, name, err, reply.Code)
	case errors.Is(err, errNoCredentials):
		return fmt.Errorf("%w: %v", ErrDenied, err)
	}
	return fmt.Errorf("%w: %s: %v", blob.ErrUnavailable, name, err)
}
