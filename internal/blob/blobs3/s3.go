// Package blobs3 is the blob.Store over the S3 API. The server must list
// consistently and honour If-None-Match on PUT, as Amazon S3 and MinIO do.
// docs/formats/blob-s3.md describes the objects.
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
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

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

var _ blob.Store = (*Store)(nil)

// Open takes s3://BUCKET/PREFIX, with ?region=NAME and, for a server other than
// Amazon's, ?endpoint=https://HOST:PORT. The bucket must exist, and nothing else
// may write under the prefix. Credentials come from the usual AWS environment
// variables, credentials file or instance role. Open makes no request.
func Open(address string) (*Store, error) {
	return open(address, credentials.NewChainCredentials([]credentials.Provider{
		&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
	}))
}

func open(address string, creds *credentials.Credentials) (*Store, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil {
		return nil, errors.New("the blob store must be s3://BUCKET/PREFIX, without credentials")
	}
	query := u.Query()
	for option := range query {
		if option != "endpoint" && option != "region" {
			return nil, fmt.Errorf("blob store option %q is neither endpoint nor region", option)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("blob store endpoint %q is not an http or https URL", query.Get("endpoint"))
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: creds, Secure: endpoint.Scheme == "https", Region: query.Get("region"), MaxRetries: maxTries,
	})
	if err != nil {
		return nil, fmt.Errorf("blob store: %w", err)
	}
	s := &Store{client: minio.Core{Client: client}, bucket: u.Host}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		s.prefix = prefix + "/"
	}
	return s, nil
}

// Put implements blob.Store.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, data, false)
}

// Replace mends a damaged object in one step. data must be what the name was first put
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

// classify takes only "no such key" for absence: a missing bucket or a refused
// request says nothing about the object.
func classify(ctx context.Context, name string, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		return fmt.Errorf("%w: %s", blob.ErrNotFound, name)
	case minio.ToErrorResponse(err).StatusCode == http.StatusInsufficientStorage:
		return fmt.Errorf("%w: %s: %v", blob.ErrFull, name, err)
	}
	return fmt.Errorf("%w: %s: %v", blob.ErrUnavailable, name, err)
}
