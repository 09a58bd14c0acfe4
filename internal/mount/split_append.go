package mount

import (
	"time"

	"github.com/kivane/kivo/client"
)

// splitAppendTimeout bounds the wait for the second part of an append, which may not exist.
const splitAppendTimeout = time.Second

// mayBeFirstPart reports whether request may be only the start of an append.
//
// Before Linux 6.6 an O_RDWR descriptor writes through the page cache, also after fcntl has set O_APPEND.
// The kernel then ends a request at a partial page that is not cached, and sends the rest in a second one.
func (request *writeRequest) mayBeFirstPart() bool {
	bytes := request.getBytes()
	return request.isAppend && !request.isDirect && bytes.end%pageSize == 0 && bytes.end-bytes.start < pageSize
}

// excludeOtherAppends keeps other mounts from appending between the parts of a split append.
// It precedes each write, and the result must be called after it.
func (handler *handler) excludeOtherAppends(file *openFile, handle *client.Handle, request *writeRequest) (finish func(), err error) {
	previous := file.appendPin.Swap(nil)
	var pin *client.LeasePin
	if request.mayBeFirstPart() {
		pin, err = handler.inodes.PinWriteLease(handler.ctx, handle.Inode(), func() {})
	}
	return func() {
		if previous != nil {
			previous.Release()
		}
		if pin != nil {
			file.appendPin.Store(pin)
			time.AfterFunc(splitAppendTimeout, func() {
				if file.appendPin.CompareAndSwap(pin, nil) {
					pin.Release()
				}
			})
		}
	}, err
}
