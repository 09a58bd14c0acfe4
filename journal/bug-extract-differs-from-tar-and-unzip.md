# `kivo extract` read archives unlike tar and unzip

**Found by** two independent tests, one of assumptions about dependencies and one that replayed reports about other systems, on `272df086`.

## How it showed

| Archive | Result |
|---|---|
| `tar -C site -c .`, with `--strip-components 1 --replace` | Top-level files vanished, and directories merged. The exit status was 0, and the old tree was removed |
| A zip archive from Windows with Unicode Path fields | Names were invalid UTF-8, or split at a Shift JIS byte. Files with equal substitute names replaced each other |
| A zip archive without Unix times | Times were off by the zone's offset. 1960 became 2096, and an NTFS time of 0 became 1601 |
| The Finder's, with `--strip-components 1` | `__MACOSX` merged with the content |
| From `pzstd`, `bsdtar -j` to a pipe, `zip -Z bzip2`, `tar --label` or `--listed-incremental`, or with an entry `/` | Refused |

## Cause

The command had only been tested on archives from Go's writers, against its author's expectations. It dropped `.` before it counted components, and took Go's reading of
a zip header for that of `unzip`.

## Fix

**The tree is the one that GNU tar or `unzip` gives, or the command fails before it writes.** The rules for zip archives follow `unzip`'s source. The differences are deliberate:

- A name in an OEM code page becomes UTF-8. `unzip` also assumes code page 850, but writes Latin-1. A backslash after a byte above 127 is an error, since it may be half of a character.
- A name that is valid UTF-8 is kept although it lacks the flag. `unzip` garbles it.
- A directory from Windows is always searchable, and `__MACOSX` is left out if components are stripped, which `unzip` cannot do.

Go's tar reader does not apply a global header to later entries, so one that sets a path, size or time is now an error.

## Cost

None in speed, by reading: only headers are treated differently. A script that stripped `./site` with the number 1 needs 2.

## Tests

`internal/tools/archivetree/producers_test.go` compares names, types, modes, link counts, times and content with those of GNU tar and `unzip`, on 21 archives from tar, bsdtar,
zip, 7-Zip, git and Python. The archives of Windows and macOS are built from their headers' layouts; neither system was run. The testers' scripts are
`regression/connectors/extract_*.py`. Two more repeated them, and were run once.

An independent test of the fix found that the rename dropped the mode, owner and group of a prepared destination, which both programs keep. The new root now takes them: `extract_drops_destination_permissions.py`.
