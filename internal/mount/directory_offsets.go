package mount

import (
	"encoding/binary"
	"strings"
	"sync/atomic"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/volume"
)

const (
	endOffset = supervisor.EndOffset
	// An offset has, from the lowest bit on: the suffix, the flag of a whole name, and the prefix's number, which starts at 1.
	offsetSuffixSize = 4
	wholeNameFlag    = 1 << (8 * offsetSuffixSize)
	prefixShift      = 8*offsetSuffixSize + 1
	// maxPrefixMemory bounds the prefixes of all open directories, in bytes, apart from the last minPrefixCount of each.
	maxPrefixMemory = 64 << 20
	minPrefixCount  = 4096
	prefixOverhead  = 64
)

// offsetTable turns positions between the names of one open directory into offsets, which stay valid whatever is
// created or unlinked. A position is the shortest start of a name that the next name lacks. Its last bytes are in the
// offset, and only the rest is stored, so ordinary names need one stored prefix for thousands of entries.
type offsetTable struct {
	// totalMemory is shared by the tables of a mount.
	totalMemory *atomic.Int64
	// recordPrefix, if not nil, is called for each new prefix.
	recordPrefix func(number uint64, prefix string)
	// prefixes holds the prefixes from number forgottenCount+1 on.
	prefixes       []string
	forgottenCount uint64
	numbers        map[string]uint64
}

// encodeOffset returns the offset between name and nextName. nextName is empty if it is not known.
func (table *offsetTable) encodeOffset(name, nextName string) uint64 {
	size := 0
	for size < len(name) && size < len(nextName) && name[size] == nextName[size] {
		size++
	}
	position, offset := name, uint64(wholeNameFlag)
	if nextName != "" && size < len(name) {
		position, offset = name[:size+1], 0
	}
	var prefix string
	if count := len(table.prefixes); count > 0 {
		prefix = table.prefixes[count-1]
	}
	if !strings.HasPrefix(position, prefix) || len(position)-len(prefix) > offsetSuffixSize {
		prefix = position[:max(0, len(position)-offsetSuffixSize)]
	}
	// Names contain no NUL, so it can pad the suffix.
	var suffix [offsetSuffixSize]byte
	copy(suffix[:], position[len(prefix):])
	return table.addPrefix(prefix)<<prefixShift | offset | uint64(binary.BigEndian.Uint32(suffix[:]))
}

func (table *offsetTable) addPrefix(prefix string) (number uint64) {
	if number = table.numbers[prefix]; number != 0 {
		return number
	}
	return table.appendPrefix(prefix)
}

func (table *offsetTable) appendPrefix(prefix string) (number uint64) {
	if table.numbers == nil {
		table.numbers = map[string]uint64{}
	}
	prefix = strings.Clone(prefix)
	table.prefixes = append(table.prefixes, prefix)
	number = table.forgottenCount + uint64(len(table.prefixes))
	table.numbers[prefix] = number
	if table.recordPrefix != nil {
		table.recordPrefix(number, prefix)
	}
	if table.totalMemory.Add(prefixOverhead+int64(len(prefix))) > maxPrefixMemory && len(table.prefixes) > minPrefixCount {
		table.forgetOldest()
	}
	return number
}

// attachStore restores the prefixes that previous daemons have left for handle, and mirrors the later ones.
func (table *offsetTable) attachStore(store *prefixStore, handle uint64) {
	var inherited []string
	inherited, table.forgottenCount = store.listPrefixes(handle)
	for _, prefix := range inherited {
		table.appendPrefix(prefix)
	}
	table.recordPrefix = func(number uint64, prefix string) { store.addPrefix(handle, number, prefix) }
}

func (table *offsetTable) forgetOldest() {
	oldest := table.prefixes[0]
	table.totalMemory.Add(-prefixOverhead - int64(len(oldest)))
	delete(table.numbers, oldest)
	table.prefixes[0], table.prefixes, table.forgottenCount = "", table.prefixes[1:], table.forgottenCount+1
}

// decodeOffset returns a name that sorts before exactly the entries after offset, or false if the offset is unknown or forgotten.
func (table *offsetTable) decodeOffset(offset uint64) (afterName string, isKnown bool) {
	index := offset>>prefixShift - 1 - table.forgottenCount
	if index >= uint64(len(table.prefixes)) {
		return "", false
	}
	suffix := strings.TrimRight(string(binary.BigEndian.AppendUint32(nil, uint32(offset))), "\x00")
	afterName = table.prefixes[index] + suffix
	if len(afterName) > volume.MaxNameSize {
		return "", false
	}
	if offset&wholeNameFlag == 0 {
		afterName += strings.Repeat("\xff", volume.MaxNameSize-len(afterName))
	}
	return afterName, true
}

func (table *offsetTable) close() {
	memory := prefixOverhead * len(table.prefixes)
	for _, prefix := range table.prefixes {
		memory += len(prefix)
	}
	table.totalMemory.Add(-int64(memory))
	table.prefixes, table.numbers, table.forgottenCount = nil, nil, table.forgottenCount+uint64(len(table.prefixes))
}
