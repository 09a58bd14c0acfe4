package csi

import (
	"crypto/sha256"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/kivane/kivo/client"
)

const (
	defaultParent = "/volumes"
	// defaultMode lets pods of any user write, because the driver never applies fsGroup.
	defaultMode = 0o777
	// maxVolumeIDSize is the limit of the specification, in bytes.
	maxVolumeIDSize = 128
	// hashedNameSize is the size of a directory name that is derived from a hash.
	hashedNameSize = 32
	// kubernetesPrefix marks the parameters that Kubernetes adds.
	kubernetesPrefix = "csi.storage.k8s.io/"
)

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// volumeParameters are the parameters of a StorageClass.
type volumeParameters struct {
	parent  string
	initial client.NewInode
	// enforcesSize makes the capacity a quota.
	enforcesSize bool
}

func parseParameters(parameters map[string]string) (volumeParameters, error) {
	parsed := volumeParameters{parent: defaultParent, initial: client.NewInode{Mode: defaultMode}}
	for key, value := range parameters {
		var err error
		switch {
		case key == "parent":
			parsed.parent = path.Clean(value)
			if maxSize := maxVolumeIDSize - hashedNameSize - 1; !path.IsAbs(value) || len(parsed.parent) > maxSize {
				err = fmt.Errorf("expected an absolute path of at most %d bytes", maxSize)
			}
		case key == "mode":
			parsed.initial.Mode, err = parseNumber(value, 8, 12)
		case key == "uid":
			parsed.initial.UID, err = parseNumber(value, 10, 32)
		case key == "gid":
			parsed.initial.GID, err = parseNumber(value, 10, 32)
		case key == "enforceSize":
			parsed.enforcesSize, err = strconv.ParseBool(value)
		case !strings.HasPrefix(key, kubernetesPrefix):
			return parsed, fmt.Errorf("unknown parameter %q: expected parent, mode, uid, gid or enforceSize", key)
		}
		if err != nil {
			return parsed, fmt.Errorf("parameter %s is %q: %w", key, value, err)
		}
	}
	return parsed, nil
}

func parseNumber(text string, base, bitCount int) (uint32, error) {
	number, err := strconv.ParseUint(text, base, bitCount)
	return uint32(number), err
}

// getVolumeID returns the directory of the volume called name.
func (parameters volumeParameters) getVolumeID(name string) string {
	if id := path.Join(parameters.parent, name); plainName.MatchString(name) && len(id) <= maxVolumeIDSize {
		return id
	}
	return path.Join(parameters.parent, hashName(name))
}

func hashName(name string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(name)))[:hashedNameSize]
}
