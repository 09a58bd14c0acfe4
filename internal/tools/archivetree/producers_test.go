package archivetree

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

const createSite = `mkdir -p site/admin/empty site/lib && cd site
for name in index.php admin/index.php 'lib/Menü 1.pdf' lib/$(printf %0150d 1); do echo "$name" >"$name"; done
chmod 755 index.php && chmod 700 lib && ln index.php admin/link.php && ln -s ../index.php lib/symlink
truncate -s 300K lib/sparse && echo end >>lib/sparse
touch -d '2020-02-03 04:05:06' index.php && touch -d '1960-01-01' admin/index.php && cd ..
`

// runInTokyo runs script in directory. Both it and this process have a time zone other than UTC.
func runInTokyo(t *testing.T, directory, script string) []byte {
	for _, program := range []string{"tar", "bsdtar", "zip", "unzip", "7z", "bzip2", "pzstd", "git", "python3"} {
		devtest.RequireTool(t, program)
	}
	location, err := time.LoadLocation("Asia/Tokyo")
	require.NoError(t, err)
	previous := time.Local
	time.Local = location
	t.Cleanup(func() { time.Local = previous })
	command := exec.CommandContext(t.Context(), "sh", "-ec", "umask 0\n"+script)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), "TZ=Asia/Tokyo", "LC_ALL=C.UTF-8"), t.Output()
	output, err := command.Output()
	require.NoError(t, err, script)
	return output
}

func describeFile(mode uint32, linkCount uint64, modifyTime time.Time, content []byte) string {
	switch mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		return fmt.Sprintf("%o", mode)
	case syscall.S_IFLNK:
		return "-> " + string(content)
	}
	return fmt.Sprintf("%o %d %s %x", mode, linkCount, modifyTime.UTC().Format(time.DateTime), crc32.ChecksumIEEE(content))
}

func describeTree(t *testing.T, descriptions map[string]string, directory *Inode, prefix string) map[string]string {
	for name, child := range directory.Children {
		content := []byte(child.SymlinkTarget)
		if child.Content != nil {
			var err error
			content, err = io.ReadAll(io.NewSectionReader(child.Content, 0, child.Content.Size()))
			require.NoError(t, err)
		}
		descriptions[prefix+name] = describeFile(child.Mode, uint64(child.LinkCount), child.ModifyTime, content)
		describeTree(t, descriptions, child, prefix+name+"/")
	}
	return descriptions
}

// requireSameTree compares the tree of archive with the one that script extracts from ../archive into its working directory.
func requireSameTree(t *testing.T, archive []byte, stripCount int, script string) {
	root := filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.Mkdir(root, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(root, "../archive"), archive, 0o644))
	runInTokyo(t, root, script)
	expected := map[string]string{}
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == root {
			return err
		}
		var content []byte
		if info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		} else if !info.IsDir() {
			var target string
			target, err = os.Readlink(path)
			content = []byte(target)
		}
		status := info.Sys().(*syscall.Stat_t)
		expected[strings.TrimPrefix(path, root+"/")] = describeFile(status.Mode, uint64(status.Nlink), info.ModTime(), content) //nolint:unconvert // Nlink has 32 bits on arm64.
		return err
	}))
	require.NotEmpty(t, expected)
	tree, err := Read(t.Context(), bytes.NewReader(archive), Options{StripCount: stripCount, MaxSize: 1 << 20, AllowsExternalLinks: true})
	require.NoError(t, err)
	defer tree.Close()
	require.Equal(t, expected, describeTree(t, map[string]string{}, tree.Root, ""))
}

func TestTreeEqualsThatOfGNUTar(t *testing.T) {
	const commit = "git init -q site && cd site && git add . && git -c user.name=test -c user.email=test@example.org commit -qm test && "
	for _, producer := range []string{
		"tar -c site", "tar -c -C site .", "tar -cz ./site", "tar -cj --sparse --format pax site", "tar -c --label release --listed-incremental list -C site .",
		"tar -c site site/index.php", "tar -c site | pzstd -q", "tar -c --zstd site",
		"bsdtar -czf - -C site .", "bsdtar -cjf - site", "7z a -bso0 -snl site.tar site && cat site.tar",
		"python3 -m tarfile --create site.tar site && cat site.tar", commit + "git archive --prefix site/ HEAD",
	} {
		t.Run(producer, func(t *testing.T) {
			archive := runInTokyo(t, t.TempDir(), createSite+producer)
			script := "tar -xpf ../archive --warning no-timestamp"
			if strings.Contains(producer, "pzstd") {
				script += " --zstd" // GNU tar does not know a skippable frame by its signature.
			}
			for stripCount := range 2 {
				requireSameTree(t, archive, stripCount, fmt.Sprint(script, " --strip-components ", stripCount))
			}
		})
	}
}

func TestTreeEqualsThatOfUnzip(t *testing.T) {
	for _, producer := range []string{
		"zip -qry site.zip site", "zip -qrXD site.zip site", "zip -qr -Z bzip2 site.zip site", "zip -qr - site | cat >site.zip", "zip -qr -fz site.zip site",
		"bsdtar -caf site.zip -C site .", "7z a -bso0 -snl site.zip site", "touch site/admin/index.php && python3 -m zipfile --create site.zip site",
	} {
		t.Run(producer, func(t *testing.T) {
			requireSameTree(t, runInTokyo(t, t.TempDir(), createSite+producer+" && cat site.zip"), 0, "unzip -qo ../archive")
		})
	}
}

// buildForeignZip returns an archive with these headers. The content of each file is its header's index.
func buildForeignZip(t *testing.T, headers ...zip.FileHeader) []byte {
	var buffer bytes.Buffer
	writer := zip.NewWriter(&buffer)
	for index, header := range headers {
		var content []byte
		if !strings.HasSuffix(header.Name, "/") && !strings.HasSuffix(header.Name, `\`) {
			content = fmt.Append(nil, index)
		}
		header.CreatorVersion |= 20
		header.ModifiedDate, header.ModifiedTime = 40<<9|2<<5|3, 4<<11 //nolint:staticcheck // Modified would add an extra field.
		header.CRC32, header.CompressedSize64, header.UncompressedSize64 = crc32.ChecksumIEEE(content), uint64(len(content)), uint64(len(content))
		file, err := writer.CreateRaw(&header)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

func encodeExtraField(tag uint16, data []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(nil, tag), uint16(len(data))), data...)
}

func addUnicodePath(name, unicodeName string) zip.FileHeader {
	data := append(binary.LittleEndian.AppendUint32([]byte{1}, crc32.ChecksumIEEE([]byte(name))), unicodeName...)
	return zip.FileHeader{Name: name, Extra: encodeExtraField(tagUnicodePath, data)}
}

func TestArchivesOfOtherSystemsEqualThoseOfUnzip(t *testing.T) {
	const regularFile, unixCreator = (syscall.S_IFREG | 0o644) << 16, creatorUnix << 8
	renamed := addUnicodePath("old", "outdated")
	renamed.Name = "new"
	zeroNTFSTimes := encodeExtraField(0x000a, append(make([]byte, 4), encodeExtraField(1, make([]byte, 24))...))
	macOS := buildForeignZip(t,
		zip.FileHeader{Name: "shop/a.php", CreatorVersion: unixCreator, ExternalAttrs: regularFile, Extra: encodeExtraField(tagInfoZipUnix, []byte("\x00\x00\x00\x00\x01\x02\x03\x50"))},
		zip.FileHeader{Name: "shop/Menu\u0308.pdf", CreatorVersion: unixCreator, ExternalAttrs: regularFile},
		zip.FileHeader{Name: "__MACOSX/shop/._a.php", CreatorVersion: unixCreator, ExternalAttrs: regularFile},
	)
	for name, test := range map[string]struct {
		archive    []byte
		stripCount int
		// correction changes the tree of unzip, where Read differs by design.
		correction string
	}{
		"Unicode paths": {archive: buildForeignZip(t,
			addUnicodePath("Men\x81.pdf", "Menü.pdf"), addUnicodePath("\x89\xbf\x8a\x69\x95\x5c.pdf", "価格表.pdf"),
			addUnicodePath("__.jpg", "東京.jpg"), addUnicodePath("__.jpg", "大阪.jpg"), renamed,
		)},
		"code page":   {archive: buildForeignZip(t, zip.FileHeader{Name: "Men\x81.pdf"}), correction: "mv Men* Menü.pdf"},
		"backslashes": {archive: buildForeignZip(t, zip.FileHeader{Name: `a\`}, zip.FileHeader{Name: `a\b`}, zip.FileHeader{Name: `c/d\e`}), correction: "chmod 777 a"},
		"attributes": {archive: buildForeignZip(t,
			zip.FileHeader{Name: "read-only", ExternalAttrs: 1, Extra: zeroNTFSTimes},
			zip.FileHeader{Name: "program", ExternalAttrs: (syscall.S_IFREG | 0o640) << 16},
			zip.FileHeader{Name: "no-directory", ExternalAttrs: 0x10},
		)},
		"root":           {archive: buildForeignZip(t, zip.FileHeader{Name: "/"}, zip.FileHeader{Name: "file"})},
		"macOS":          {archive: macOS},
		"stripped macOS": {archive: macOS, stripCount: 1, correction: "mv shop/* . && rm -r shop __MACOSX"},
	} {
		t.Run(name, func(t *testing.T) {
			// unzip exits with 1 after a warning, and with 2 after it has skipped the entry "/".
			requireSameTree(t, test.archive, test.stripCount, "unzip -qo ../archive || [ $? -le 2 ]\n"+test.correction)
		})
	}
}

func TestAmbiguousZipNameIsAnError(t *testing.T) {
	_, err := readSummary(t, buildForeignZip(t, zip.FileHeader{Name: "\x95\x5c.pdf"}), Options{})
	require.ErrorIs(t, err, errAmbiguousBackslash)
}
