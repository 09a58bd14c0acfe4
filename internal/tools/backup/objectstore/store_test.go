package objectstore_test

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/backup/objectstore"
	"github.com/kivane/kivo/internal/tools/backup/objectstore/storetest"
)

func listObjects(t *testing.T, store objectstore.Store, directory string) (objects []objectstore.Object) {
	for object, err := range store.List(t.Context(), directory) {
		require.NoError(t, err)
		objects = append(objects, object)
	}
	return objects
}

func checkStore(t *testing.T, store objectstore.Store) {
	ctx := t.Context()
	require.Empty(t, listObjects(t, store, ""))
	_, _, err := store.Read(ctx, "a/b/object")
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.NoError(t, errors.Join(store.Write(ctx, "a/b/object", []byte("0123456789")), store.Write(ctx, "ab", []byte("x"))))
	for offset, expected := range map[int64]string{2: "2345", 8: "89", 10: "", 20: ""} {
		data, err := store.ReadRange(ctx, "a/b/object", offset, 4)
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
	require.Equal(t, []objectstore.Object{{Name: "a/b/object", Size: 10}}, listObjects(t, store, "a"))
	require.NoError(t, errors.Join(store.Delete(ctx, "a/b/object"), store.Delete(ctx, "a/b/object")))
	_, err = store.ReadRange(ctx, "a/b/object", 0, 1)
	require.ErrorIs(t, err, objectstore.ErrNotFound)

	require.ErrorIs(t, store.Replace(ctx, "catalog", []byte("x"), "00"), objectstore.ErrConflict)
	require.NoError(t, store.Replace(ctx, "catalog", []byte("first"), ""))
	require.ErrorIs(t, store.Replace(ctx, "catalog", []byte("x"), ""), objectstore.ErrConflict)
	_, version, err := store.Read(ctx, "catalog")
	require.NoError(t, err)
	var writers sync.WaitGroup
	var successCount atomic.Int64
	for index := range byte(3) {
		writers.Go(func() {
			if err := store.Replace(ctx, "catalog", []byte{index}, version); err == nil {
				successCount.Add(1)
			} else {
				assert.ErrorIs(t, err, objectstore.ErrConflict)
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, successCount.Load())
}

func TestMemoryStore(t *testing.T) { checkStore(t, storetest.NewMemory()) }

func TestDirectoryStore(t *testing.T) {
	store, err := objectstore.Open(filepath.Join(t.TempDir(), "new"), objectstore.S3Options{})
	require.NoError(t, err)
	checkStore(t, store)
}

func TestS3Store(t *testing.T) {
	options := storetest.StartSeaweedFS(t)
	store, err := objectstore.Open("s3://"+storetest.Bucket+"/some/prefix/", options)
	require.NoError(t, err)
	checkStore(t, store)

	options.SecretAccessKey = "wrong"
	store, err = objectstore.Open("s3://"+storetest.Bucket, options)
	require.NoError(t, err)
	_, _, err = store.Read(t.Context(), "absent")
	require.ErrorContains(t, err, "signature")
}

// Open makes no request, so no case reaches an endpoint.
func TestOpenHasNoDefaultEndpointOrCredentials(t *testing.T) {
	for _, test := range []struct {
		location string
		options  objectstore.S3Options
		expected string
	}{
		{"s3://bucket", objectstore.S3Options{AccessKeyID: "a", SecretAccessKey: "b"}, "no S3 endpoint"},
		{"s3://bucket", objectstore.S3Options{Endpoint: "http://127.0.0.1"}, "no S3 credentials"},
		{"s3://bucket", objectstore.S3Options{Endpoint: "127.0.0.1"}, "expected https://HOST"},
		{"s3://", objectstore.S3Options{}, "bucket"},
		{"s3:/bucket", objectstore.S3Options{}, "expected a directory or s3://"},
		{"gs://bucket", objectstore.S3Options{}, "expected a directory or s3://"},
	} {
		_, err := objectstore.Open(test.location, test.options)
		require.ErrorContains(t, err, test.expected)
	}
}
