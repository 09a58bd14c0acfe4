package csi

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
)

func TestParseParameters(t *testing.T) {
	parsed, err := parseParameters(map[string]string{"parent": "/a/b/", "mode": "2775", "uid": "33", "gid": "34", kubernetesPrefix + "pv/name": "x"})
	require.NoError(t, err)
	assert.Equal(t, volumeParameters{parent: "/a/b", initial: client.NewInode{Mode: 0o2775, UID: 33, GID: 34}}, parsed)
	assert.Equal(t, "/a/b/pvc-1", parsed.getVolumeID("pvc-1"))

	for key, value := range map[string]string{"parent": "relative", "mode": "17777", "uid": "-1", "gid": "x", "quota": "1"} {
		_, err := parseParameters(map[string]string{key: value})
		assert.ErrorContains(t, err, key)
	}
}

func FuzzVolumeIDStaysInParent(f *testing.F) {
	for _, name := range []string{"pvc-1", "..", "a/../../b", "/", "\x00", strings.Repeat("a", 128)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		id := volumeParameters{parent: defaultParent}.getVolumeID(name)
		assert.Equal(t, defaultParent, path.Dir(id))
		assert.LessOrEqual(t, len(id), maxVolumeIDSize)
		assert.NoError(t, checkVolumeID(id))
	})
}
