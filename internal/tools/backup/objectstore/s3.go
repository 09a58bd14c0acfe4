package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// requestTimeout bounds the transfer of one object, with its retries.
	requestTimeout = 15 * time.Minute
	// maxBodyAttemptCount bounds the reads of an object whose response breaks off. minio-go retries only until the headers arrive.
	maxBodyAttemptCount    = 3
	maxIdleConnectionCount = 128
	// throttlingDelay follows the attempts of minio-go, which end within seconds.
	throttlingDelay = 2 * time.Second
)

// S3Options are all that an S3 store uses. It has no default endpoint, and asks no service for credentials.
type S3Options struct {
	// Endpoint is http://HOST[:PORT] or https://HOST[:PORT].
	Endpoint string
	// Region is that of the bucket. If it is empty, the endpoint is asked.
	Region                                     string
	AccessKeyID, SecretAccessKey, SessionToken string
}

type s3Store struct {
	client         *minio.Core
	bucket, prefix string
}

func openS3(location string, options S3Options) (Store, error) {
	bucket, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", bucket, err)
	}
	endpoint, err := url.Parse(options.Endpoint)
	switch {
	case options.Endpoint == "":
		return nil, errors.New("no S3 endpoint: pass --s3-endpoint URL or set AWS_ENDPOINT_URL")
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Hostname() == "" ||
		strings.Trim(endpoint.Path, "/") != "" || endpoint.User != nil:
		return nil, fmt.Errorf("the S3 endpoint is %q: expected https://HOST[:PORT] or http://HOST[:PORT]", options.Endpoint)
	case options.AccessKeyID == "" || options.SecretAccessKey == "":
		return nil, errors.New("no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnectionCount
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, options.SessionToken),
		Secure: endpoint.Scheme == "https", Region: options.Region, Transport: transport,
	})
	if prefix = path.Clean("/" + prefix)[1:]; prefix != "" {
		prefix += "/"
	}
	return &s3Store{client, bucket, prefix}, err
}

func (store *s3Store) convertError(operation, name string, err error) error {
	response := minio.ToErrorResponse(err)
	switch code := response.Code; {
	case err == nil:
		return nil
	// minio-go gives this code to any 404, such as that of a proxy without a route. Only a decoded body has a name.
	case code == minio.NoSuchKey && response.XMLName.Local == "":
		err = errors.New("the endpoint answered 404 without an S3 error")
	case code == minio.NoSuchKey:
		return ErrNotFound
	case code == minio.PreconditionFailed || code == "ConditionalRequestConflict":
		return ErrConflict
	case code == minio.AccessDenied:
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, store.bucket, store.prefix, name, err)
}

// retryWhileThrottled repeats request, for up to requestTimeout, while the service asks for fewer requests.
func retryWhileThrottled(ctx context.Context, request func() error) error {
	for startTime := time.Now(); ; {
		err := request()
		status := minio.ToErrorResponse(err).StatusCode
		if status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests ||
			time.Since(startTime) > requestTimeout || wait.Sleep(ctx, throttlingDelay) != nil {
			return err
		}
	}
}

func (store *s3Store) readObject(ctx context.Context, name string, options minio.GetObjectOptions) (data []byte, version string, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for range maxBodyAttemptCount {
		var body io.ReadCloser
		var info minio.ObjectInfo
		requestErr := retryWhileThrottled(ctx, func() (err error) {
			body, info, _, err = store.client.GetObject(ctx, store.bucket, store.prefix+name, options)
			return err
		})
		if minio.ToErrorResponse(requestErr).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil, "", nil
		} else if requestErr != nil {
			return nil, "", store.convertError("read", name, requestErr)
		}
		buffer := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), MaxObjectSize)+bytes.MinRead))
		_, err = buffer.ReadFrom(io.LimitReader(body, MaxObjectSize+1))
		if body.Close(); err == nil {
			return buffer.Bytes(), info.ETag, checkObjectSize(name, buffer.Len())
		}
	}
	return nil, "", store.convertError("read", name, err)
}

func (store *s3Store) Read(ctx context.Context, name string) ([]byte, string, error) {
	return store.readObject(ctx, name, minio.GetObjectOptions{})
}

func (store *s3Store) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	data, _, err := store.readObject(ctx, name, options)
	return data, err
}

func (store *s3Store) writeObject(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	options.DisableMultipart, options.SendContentMd5, options.DisableContentSha256 = true, true, true
	return store.convertError("write", name, retryWhileThrottled(ctx, func() error {
		_, err := store.client.Client.PutObject(ctx, store.bucket, store.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	}))
}

func (store *s3Store) Write(ctx context.Context, name string, data []byte) error {
	return store.writeObject(ctx, name, data, minio.PutObjectOptions{})
}

func (store *s3Store) Replace(ctx context.Context, name string, data []byte, version string) error {
	var options minio.PutObjectOptions
	if version == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(version)
	}
	err := store.writeObject(ctx, name, data, options)
	if errors.Is(err, ErrNotFound) {
		return ErrConflict
	}
	return err
}

func (store *s3Store) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	options := minio.ListObjectsOptions{Prefix: store.prefix, Recursive: true}
	if directory != "" {
		options.Prefix += directory + "/"
	}
	return func(yield func(Object, error) bool) {
		options, isStopped := options, false
		err := retryWhileThrottled(ctx, func() error {
			for info := range store.client.ListObjectsIter(ctx, store.bucket, options) {
				if info.Err != nil {
					return info.Err
				}
				options.StartAfter = info.Key
				// A name that ends in a slash is a console's marker of a directory.
				if isStopped = !strings.HasSuffix(info.Key, "/") && !yield(Object{strings.TrimPrefix(info.Key, store.prefix), info.Size}, nil); isStopped {
					break
				}
			}
			return nil
		})
		if err = cmp.Or(store.convertError("list", directory, err), ctx.Err()); err != nil && !isStopped {
			yield(Object{}, err)
		}
	}
}

func (store *s3Store) Delete(ctx context.Context, name string) error {
	err := store.convertError("delete", name, retryWhileThrottled(ctx, func() error {
		return store.client.RemoveObject(ctx, store.bucket, store.prefix+name, minio.RemoveObjectOptions{})
	}))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return cmp.Or(err, ctx.Err())
}

// IsVersioned asks for the object and not for the bucket's setting, which needs a further permission.
func (store *s3Store) IsVersioned(ctx context.Context, name string) (isVersioned bool, _ error) {
	err := retryWhileThrottled(ctx, func() error {
		body, info, _, err := store.client.GetObject(ctx, store.bucket, store.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		isVersioned = info.VersionID != "" && info.VersionID != "null"
		return body.Close()
	})
	return isVersioned, store.convertError("read", name, err)
}
