package archivetree

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// parseHeader accepts "directory/", "file=content", "symlink->target" and "link=>target".
func parseHeader(text string) (header *tar.Header, content string) {
	if name, target, isLink := strings.Cut(text, "=>"); isLink {
		return &tar.Header{Name: name, Typeflag: tar.TypeLink, Linkname: target}, ""
	}
	if name, target, isSymlink := strings.Cut(text, "->"); isSymlink {
		return &tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: target, Mode: 0o777}, ""
	}
	if name, content, isFile := strings.Cut(text, "="); isFile {
		return &tar.Header{Name: name, Typeflag: tar.TypeReg, Size: int64(len(content)), Mode: 0o4750}, content
	}
	return &tar.Header{Name: text, Typeflag: tar.TypeDir, Mode: 0o700}, ""
}

func buildTar(t testing.TB, entries ...string) []byte {
	var buffer bytes.Buffer
	writer := tar.NewWriter(&buffer)
	for _, text := range entries {
		header, content := parseHeader(text)
		require.NoError(t, writer.WriteHeader(header))
		_, err := io.WriteString(writer, content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

func buildZip(t testing.TB, entries ...string) []byte {
	var buffer bytes.Buffer
	writer := zip.NewWriter(&buffer)
	for _, text := range entries {
		parsed, content := parseHeader(text)
		header := &zip.FileHeader{Name: parsed.Name}
		header.SetMode(parsed.FileInfo().Mode() &^ fs.ModeSetuid)
		file, err := writer.CreateHeader(header)
		require.NoError(t, err)
		_, err = io.WriteString(file, content+parsed.Linkname)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

func compressGzip(t testing.TB, data []byte) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

// readSummary returns the mode, link count and content of each path.
func readSummary(t *testing.T, archive []byte, options Options) (map[string]string, error) {
	if options.MaxSize == 0 {
		options.MaxSize = 1 << 20
	}
	tree, err := Read(t.Context(), bytes.NewReader(archive), options)
	if err != nil {
		return nil, err
	}
	defer tree.Close()
	summary := map[string]string{}
	var visit func(directory *Inode, prefix string)
	visit = func(directory *Inode, prefix string) {
		for name, child := range directory.Children {
			require.NotContains(t, []string{"", ".", ".."}, name)
			require.NotContains(t, name, "/")
			content := []byte(child.SymlinkTarget)
			if child.Content != nil {
				content, err = io.ReadAll(io.NewSectionReader(child.Content, 0, child.Content.Size()))
				require.NoError(t, err)
			}
			summary[prefix+name] = fmt.Sprintf("%o %d %s", child.Mode, child.LinkCount, content)
			visit(child, prefix+name+"/")
		}
	}
	visit(tree.Root, "")
	return summary, nil
}

func TestEveryFormatYieldsTheSameTree(t *testing.T) {
	entries := []string{"PK/", "PK/a/\xff\n=old", "PK/.//a/\xff\n=new", "PK/empty/", "PK/a/up->../empty", "skipped=" + strings.Repeat("x", 2000)}
	plain := buildTar(t, entries...)
	for format, archive := range map[string][]byte{
		"tar": plain, "gzip": compressGzip(t, plain), "zstd": zstd.EncodeTo(nil, plain), "zip": buildZip(t, entries...),
	} {
		summary, err := readSummary(t, archive, Options{StripCount: 1})
		require.NoError(t, err, format)
		require.Equal(t, map[string]string{"a": "40777 0 ", "a/\xff\n": "100750 1 new", "empty": "40700 0 ", "a/up": "120777 1 ../empty"}, summary, format)
	}
	summary, err := readSummary(t, buildTar(t, "a=1", "b=>a", "c=>./a", "a=2"), Options{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "100750 1 2", "b": "100750 2 1", "c": "100750 2 1"}, summary)
}

func TestEntryThatLeavesTheTreeIsAnError(t *testing.T) {
	for _, test := range []struct {
		entries   []string
		isSymlink bool
	}{
		{[]string{"../file=x"}, false},
		{[]string{"a/../../file=x"}, false},
		{[]string{"/file=x"}, false},
		{[]string{"link->..", "link/file=x"}, false},
		{[]string{"link=>../file"}, false},
		{[]string{"link->/absent"}, true},
		{[]string{"a/link->../../absent"}, true},
		{[]string{"link->absent/../../absent"}, true},
		{[]string{"first->second/..", "second->."}, true},
		{[]string{"a/link->..", "top=>a/link"}, true},
	} {
		archive := buildTar(t, test.entries...)
		_, err := readSummary(t, archive, Options{})
		require.ErrorIs(t, err, ErrOutside, "%q", test.entries)
		_, err = readSummary(t, archive, Options{AllowsExternalLinks: true})
		require.Equal(t, test.isSymlink, err == nil, "%q", test.entries)
	}
	_, err := readSummary(t, buildZip(t, "../file=x"), Options{StripCount: 1})
	require.ErrorIs(t, err, ErrOutside)
	_, err = readSummary(t, buildTar(t, "loop->loop", "a/b/top->../.."), Options{})
	require.NoError(t, err)
}

func TestDamagedArchiveIsAnError(t *testing.T) {
	plain := buildTar(t, "first=content", "second=content")
	zipped, compressed := buildZip(t, "first=content"), compressGzip(t, plain)
	for _, archive := range [][]byte{plain[:len(plain)-tarBlockSize], zipped, compressed} {
		for size := 0; size < len(archive); size += 1 + len(archive)/tarBlockSize/4*31 {
			_, err := readSummary(t, archive[:size], Options{})
			require.Error(t, err, "%d of %d bytes", size, len(archive))
		}
	}
	compressed[len(compressed)-8]++
	for _, test := range []struct {
		archive  []byte
		expected error
	}{
		{compressed, gzip.ErrChecksum},
		{bytes.Replace(zipped, []byte("content"), []byte("changed"), 1), zip.ErrChecksum},
		{[]byte("<html>"), errUnknownFormat},
		{buildTar(t, "a=x", "a/b=x"), errTypeConflict},
		{buildTar(t, "a/b=x", "a=x"), errTypeConflict},
		{buildTar(t, strings.Repeat("n", 256)+"=x"), syscall.ENAMETOOLONG},
		{compressGzip(t, buildTar(t, "a="+strings.Repeat("x", 1<<19), "b="+strings.Repeat("x", 1<<19+1))), ErrTooLarge},
	} {
		_, err := readSummary(t, test.archive, Options{})
		require.ErrorIs(t, err, test.expected)
	}
	_, err := readSummary(t, buildTar(t, "file=x"), Options{StripCount: 1})
	require.ErrorContains(t, err, "no entry")
}

func TestArchiveThatEndsEarlyIsAnError(t *testing.T) {
	// A long name needs an extended header.
	plain := buildTar(t, "first=content", strings.Repeat("n", 200)+"=content", "last=content")
	for size := tarBlockSize; size < len(plain)-tarBlockSize; size += tarBlockSize / 4 {
		_, err := readSummary(t, plain[:size], Options{})
		require.Error(t, err, "%d of %d bytes", size, len(plain))
	}
	clear(plain[2*tarBlockSize : 6*tarBlockSize])
	_, err := readSummary(t, plain, Options{})
	require.ErrorIs(t, err, errNoEndMarker)

	nested := buildZip(t, "library.jar="+string(buildZip(t, "inner=content")), "last=content")
	summary, err := readSummary(t, nested, Options{})
	require.NoError(t, err)
	require.Len(t, summary, 2)
	truncated, _, _ := bytes.Cut(nested, []byte("last"))
	_, err = readSummary(t, truncated, Options{})
	require.ErrorIs(t, err, errForeignIndex)
}

func TestPaddingAfterAnArchiveIsAccepted(t *testing.T) {
	plain, padding := buildTar(t, "file=content"), make([]byte, 10<<10)
	for _, archive := range [][]byte{plain, compressGzip(t, plain)} {
		summary, err := readSummary(t, slices.Concat(archive, padding), Options{})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"file": "100750 1 content"}, summary)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(buildTar(f, "a/", "a/file=x", "link=>a/file", "symlink->a"))
	f.Add(buildZip(f, "a/", "a/file=x", "symlink->a"))
	f.Fuzz(func(t *testing.T, archive []byte) {
		if summary, err := readSummary(t, archive, Options{}); err == nil {
			require.NotEmpty(t, summary)
		}
	})
}
