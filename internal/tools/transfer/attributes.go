package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/posix"
)

const (
	permissionBits = 0o7777
	// anyID is a user or group that is left as it is, as for chown.
	anyID = math.MaxUint32
)

// getExpected returns the attributes that a copy of source gets. As with cp -a, an unprivileged
// user owns its copies, keeps only its own groups, and loses the set-ID bit of an ID that changes.
func (t *transfer) getExpected(source *entry) *client.Description {
	expected := &client.Description{Attributes: source.Attributes, Xattrs: t.filterXattrs(source.Xattrs)}
	if t.User == nil {
		return expected
	}
	if source.UID != t.User.UID {
		expected.UID, expected.Mode = t.User.UID, expected.Mode&^syscall.S_ISUID
	}
	if !slices.Contains(t.User.Groups, source.GID) {
		expected.GID, expected.Mode = anyID, expected.Mode&^syscall.S_ISGID
	}
	return expected
}

// filterXattrs returns the extended attributes that the run copies and removes. A security label belongs to the destination's host,
// and a marker of the CSI driver to the directory that it provisioned.
func (t *transfer) filterXattrs(xattrs map[string][]byte) map[string][]byte {
	xattrs, keepsLabels := maps.Clone(xattrs), t.command == commandImport || t.command == commandRestore
	maps.DeleteFunc(xattrs, func(name string, _ []byte) bool {
		return t.User != nil && !strings.HasPrefix(name, "user.") || !keepsLabels && name == "security.selinux" ||
			!t.keepsCSIMarkers && strings.HasPrefix(name, "trusted.kivo.csi.")
	})
	return xattrs
}

func (t *transfer) describeNewInode(source *entry, mode uint32) client.NewInode {
	expected := t.getExpected(source)
	return client.NewInode{Mode: source.getType() | mode, UID: expected.UID, GID: expected.GID, Device: source.Device}
}

var (
	errNoACLs   = errors.New("the volume has no access control lists")
	errNoXattrs = errors.New("the destination's file system does not support them, or has no room for them")
)

// checkACL fails for an inode whose copy has the mode only, and so may grant other access.
func (e *entry) checkACL() error {
	if e.aclName != "" {
		return fmt.Errorf("it was copied without %s, because %w", e.aclName, errNoACLs)
	}
	return nil
}

func hasOwner(current *entry, expected *client.Description) bool {
	return current.UID == expected.UID && (current.GID == expected.GID || expected.GID == anyID)
}

func (t *transfer) hasXattrs(current *entry, expected *client.Description) bool {
	return maps.EqualFunc(t.filterXattrs(current.Xattrs), expected.Xattrs, bytes.Equal)
}

// hasAttributes reports whether current has the attributes of a copy of source. It ignores the access time, which reading the source changes.
func (t *transfer) hasAttributes(current, source *entry) bool {
	expected := t.getExpected(source)
	return current.Mode == expected.Mode && hasOwner(current, expected) && current.ModifyTime.Equal(expected.ModifyTime) && t.hasXattrs(current, expected)
}

func (t *transfer) mayChangeAttributes(current *entry) bool {
	return t.User == nil || t.User.UID == current.UID
}

// canUpdate reports whether updateAttributes can give the non-directory current the attributes of a copy of source.
func (t *transfer) canUpdate(current, source *entry) bool {
	expected := t.getExpected(source)
	if t.User != nil {
		// Extended attributes need write permission. Another user's file keeps its owner, so that two users' runs do not undo each other.
		return t.hasXattrs(current, expected) && (t.mayChangeAttributes(current) || current.Mode == source.Mode)
	}
	// Linux removes capabilities at a change of the owner.
	return hasOwner(current, expected) || expected.Xattrs[posix.CapabilityXattr] == nil
}

// isXattrUnsupported reports whether err, from setting an extended attribute of current, shows that its file system cannot store that.
// ext4 answers ENOSPC for what exceeds one block, and others E2BIG or ERANGE.
func isXattrUnsupported(current *entry, err error) bool {
	isTooLarge := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.E2BIG) || errors.Is(err, syscall.ERANGE)
	return errors.Is(err, syscall.ENOTSUP) || isTooLarge && !isInVolume(current.parent)
}

// copyAttributes gives the inode of current the attributes of a copy of source. It sets the time last.
func (t *transfer) copyAttributes(ctx context.Context, source, current *entry) error {
	expected := t.getExpected(source)
	var change client.AttributeChange
	if current.UID != expected.UID {
		change.UID = &expected.UID
	}
	if current.GID != expected.GID && expected.GID != anyID {
		change.GID = &expected.GID
	}
	// Linux removes capabilities at a change of the owner, so that comes first.
	if !hasOwner(current, expected) && expected.Xattrs[posix.CapabilityXattr] != nil {
		if err := current.parent.setAttributes(ctx, current, change); err != nil {
			return err
		}
		change = client.AttributeChange{}
	}
	for name := range t.filterXattrs(current.Xattrs) {
		if _, isExpected := expected.Xattrs[name]; !isExpected {
			// A concurrent run may have removed it.
			if err := current.parent.removeXattr(ctx, current, name); err != nil && !errors.Is(err, syscall.ENODATA) {
				return err
			}
		}
	}
	var unsupportedNames []string
	for name, value := range expected.Xattrs {
		if currentValue, isPresent := current.Xattrs[name]; !isPresent || !bytes.Equal(currentValue, value) {
			if err := current.parent.setXattr(ctx, current, name, value); isXattrUnsupported(current, err) {
				unsupportedNames = append(unsupportedNames, name)
			} else if err != nil {
				return fmt.Errorf("%w %q: %w", errXattrRefused, name, err)
			}
		}
	}
	if slices.Sort(unsupportedNames); len(unsupportedNames) > 0 {
		t.reportFailure(ctx, source.getPath(), fmt.Errorf("it was copied without the extended attributes %q, because %w", unsupportedNames, errNoXattrs))
	}
	change.Mode, change.AccessTime, change.ModifyTime = new(expected.Mode&permissionBits), &expected.AccessTime, &expected.ModifyTime
	return current.parent.setAttributes(ctx, current, change)
}

// updateAttributes copies the attributes of an inode that needs nothing else, unless it hasAttributes or belongs to another user.
func (t *transfer) updateAttributes(ctx context.Context, source, current *entry, hasAttributes bool) error {
	if hasAttributes || !t.mayChangeAttributes(current) {
		t.progress.Unchanged.Add(1)
		return nil
	}
	if !t.IsDryRun {
		if err := t.copyAttributes(ctx, source, current); err != nil {
			return err
		}
	}
	t.recordChange(ActionUpdate, current.parent, current.name)
	return nil
}

// makeWritable lets an unprivileged user change the entries of its own read-only directory, and reports whether it changed the mode.
func (t *transfer) makeWritable(ctx context.Context, current *entry) (bool, error) {
	if t.User == nil || t.IsDryRun || !t.mayChangeAttributes(current) || current.Mode&syscall.S_IRWXU == syscall.S_IRWXU {
		return false, nil
	}
	return true, current.parent.setAttributes(ctx, current, client.AttributeChange{Mode: new(current.Mode&permissionBits | syscall.S_IRWXU)})
}
