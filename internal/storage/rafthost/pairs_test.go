package rafthost

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzVisitPairs(f *testing.F) {
	f.Add(appendPair(appendPair(nil, []byte("key"), []byte("value")), nil, nil))
	f.Add([]byte{1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 'k'})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reencode := func(encoded []byte) (result []byte, err error) {
			err = visitPairs(encoded, func(key, value []byte) error {
				result = appendPair(result, key, value)
				return nil
			})
			return result, err
		}
		// encoded is arbitrary input, and also the key and the value of a valid pair.
		canonical, _ := reencode(encoded)
		canonical = appendPair(canonical, encoded, encoded)
		again, err := reencode(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, again)
	})
}
