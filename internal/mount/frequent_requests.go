package mount

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/fusedev"
)

// serveFrequentRequest answers the requests that make up most of a mount's traffic. Their layouts are fixed, and go-fuse would
// allocate about 1 KiB and a channel for each. It returns the size of the reply in worker.output, or 0 for any other request.
func (worker *worker) serveFrequentRequest(header *fuse.InHeader, size int) int {
	input := unsafe.Pointer(header)
	switch header.Opcode {
	case fusedev.OpcodeLookup:
		var out fuse.EntryOut
		status := worker.Lookup(nil, header, worker.getLookupName(size), &out)
		return encodeResult(worker, header, status, &out)
	case fusedev.OpcodeGetAttr:
		var out fuse.AttrOut
		status := worker.GetAttr(nil, (*fuse.GetAttrIn)(input), &out)
		return encodeResult(worker, header, status, &out)
	case fusedev.OpcodeOpen:
		var out fuse.OpenOut
		status := worker.Open(nil, (*fuse.OpenIn)(input), &out)
		return encodeResult(worker, header, status, &out)
	case fusedev.OpcodeFlush:
		return worker.encodeStatus(header.Unique, worker.Flush(nil, (*fuse.FlushIn)(input)))
	case fusedev.OpcodeRelease:
		worker.Release(nil, (*fuse.ReleaseIn)(input))
		return worker.encodeStatus(header.Unique, fuse.OK)
	}
	return 0
}

// encodeResult returns the size of a reply in worker.output that has status, and body if that is OK.
func encodeResult[Body any](worker *worker, header *fuse.InHeader, status fuse.Status, body *Body) int {
	if !status.Ok() {
		return worker.encodeStatus(header.Unique, status)
	}
	return encodeReply(worker, header, *body)
}
