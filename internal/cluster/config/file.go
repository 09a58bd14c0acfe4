// Package config reads, validates and writes the cluster, node and client configuration files.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"
)

// MaxFileSize is the largest configuration file, in bytes.
const MaxFileSize = 1 << 20

// ByteSize is a number of bytes, written in YAML and flags as 4096, 512MiB or 2 TB.
type ByteSize int64

var fractionalBytesPattern = regexp.MustCompile(`\.[0-9]*\s*[Bb]?\s*$`)

// Set parses text. Together with String and Type it makes ByteSize a flag value.
func (size *ByteSize) Set(text string) error {
	value, err := humanize.ParseBytes(text)
	// ParseBytes would read the decimal comma of "1,5 GiB" as a thousands separator.
	if err != nil || value > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("invalid size %q: expected a number without commas and an optional unit, such as 512MiB or 1.5TB", text)
	}
	if fractionalBytesPattern.MatchString(text) {
		return fmt.Errorf("invalid size %q: a decimal point needs a unit, as in 1.5TB; write bytes without a thousands separator", text)
	}
	*size = ByteSize(value)
	return nil
}

// String returns the exact size, in the largest binary unit that divides it.
func (size *ByteSize) String() string {
	count, unit := int64(*size), ""
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if count == 0 || count%1024 != 0 {
			break
		}
		count, unit = count/1024, larger
	}
	return strconv.FormatInt(count, 10) + unit
}

// MarshalYAML implements yaml.Marshaler.
func (size ByteSize) MarshalYAML() (any, error) { return size.String(), nil }

// Type names the flag type in help output.
func (*ByteSize) Type() string { return "size" }

// UnmarshalYAML implements yaml.Unmarshaler.
func (size *ByteSize) UnmarshalYAML(node *yaml.Node) error {
	if err := size.Set(node.Value); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}

// Save writes a Cluster, Node or Client to path, atomically.
func Save(path string, configuration any) error {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(configuration), encoder.Close()); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, buffer.Bytes(), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}

// decodeFile reads the YAML document at path into target. kind names the expected file in errors.
func decodeFile(kind, path string, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read %s configuration: %w", kind, err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err == nil {
		err = cmp.Or(checkKind(kind, content), decodeDocument(content, target))
	}
	return annotateError(kind, path, err)
}

// checkKind explains the common mistake of passing one kind of file for another.
func checkKind(kind string, content []byte) error {
	var keys map[string]any
	if len(content) > MaxFileSize || yaml.Unmarshal(content, &keys) != nil {
		return nil // decodeDocument reports these.
	}
	switch {
	case kind != "cluster" && keys["regions"] != nil && keys["tls"] == nil:
		return errors.New("this is a cluster file: expected node.yaml, client.yaml or admin.yaml")
	case kind == "client" && keys["data_directory"] != nil:
		return errors.New("this is a node configuration: expected client.yaml or admin.yaml")
	case kind == "node" && keys["tls"] != nil && keys["data_directory"] == nil && keys["id"] == nil:
		return errors.New("this is a client or admin configuration: expected node.yaml")
	}
	return nil
}

func annotateError(kind, path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s configuration %s: %w", kind, path, err)
}

// resolvePaths makes each relative path relative to the directory of configurationPath.
// It refuses a path that was written for a shell, unless a file has that literal name.
func resolvePaths(configurationPath string, paths ...*string) error {
	directory, err := filepath.Abs(filepath.Dir(configurationPath))
	if err != nil {
		return err
	}
	for _, path := range paths {
		written := *path
		if written != "" && !filepath.IsAbs(written) {
			*path = filepath.Join(directory, written)
		}
		if match := expansionPattern.FindString(written); match != "" {
			if _, err := os.Lstat(*path); err != nil {
				return fmt.Errorf("path %q contains %q, which is not expanded: write the full path", written, match)
			}
		}
	}
	return nil
}

// expansionPattern matches what a shell would replace with a home directory or the value of a variable.
var expansionPattern = regexp.MustCompile(`^~|\$[{(]?[A-Za-z_]\w*[})]?`)

// isDisabled reports whether the value of an optional address is one of the words for its absence.
func isDisabled(address string) bool {
	return slices.Contains([]string{"", "off", "none", "false"}, strings.ToLower(address))
}

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,61}[a-z0-9])?$`)

// ValidateName checks the name of a region, node, certificate or cluster. field names it in the error.
func ValidateName(field, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %q: expected 1 to 63 lowercase letters, digits, '.' or '-', starting and ending with a letter or digit", field, name)
	}
	return nil
}

// validateListenAddress accepts an empty value, HOST:PORT and :PORT.
func validateListenAddress(field, address string) error {
	if address == "" {
		return nil
	}
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q: expected HOST:PORT with a port of at most 65535", field, address)
	}
	return nil
}

func validateDialAddress(field, address string) error {
	if host, port, _ := net.SplitHostPort(address); host == "" || port == "0" {
		return fmt.Errorf("%s is %q: expected HOST:PORT with a host and a nonzero port", field, address)
	}
	return validateListenAddress(field, address)
}

func requireValue(field, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", field)
	}
	return nil
}
