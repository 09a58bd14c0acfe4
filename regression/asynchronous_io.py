"""Reads and writes through Linux AIO and io_uring. Each call submits one request, and waits for its completion."""

import ctypes
import mmap
import os
import platform
import struct
import sys

LIBC = ctypes.CDLL(None, use_errno=True)
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
IO_URING_SETUP, IO_URING_ENTER = 425, 426
IORING_OFF_SQES, IORING_ENTER_GETEVENTS = 0x10000000, 1


def check_result(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def get_address(buffer: bytearray | mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class AioQueue:
    READ, WRITE = 0, 1

    def __init__(self) -> None:
        self.context = ctypes.c_ulong()
        assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(self.context)) == 0

    def run_request(self, opcode: int, descriptor: int, buffer: bytearray | mmap.mmap, offset: int, flags: int = 0) -> int:
        """Returns the transferred size, or raises OSError. flags are those of pwritev2."""
        block = bytearray(struct.pack("12xIH2xIQQq16x", flags, opcode, descriptor, get_address(buffer), len(buffer), offset))
        event = (ctypes.c_int64 * 4)()
        if LIBC.syscall(IO_SUBMIT, self.context, 1, ctypes.byref(ctypes.c_void_p(get_address(block)))) != 1:
            check_result(-ctypes.get_errno())
        assert LIBC.syscall(IO_GETEVENTS, self.context, 1, 1, event, None) == 1
        return check_result(event[2])


class RingQueue:
    READ, WRITE = 22, 23

    def __init__(self) -> None:
        parameters = (ctypes.c_uint32 * 30)()
        self.descriptor = LIBC.syscall(IO_URING_SETUP, 1, parameters)
        assert self.descriptor >= 0
        # These are sq_off.tail, cq_off.head and cq_off.cqes of struct io_uring_params.
        self.tail_offset, self.head_offset, self.completions_offset = parameters[11], parameters[20], parameters[25]
        self.rings, self.entry = mmap.mmap(self.descriptor, mmap.PAGESIZE), mmap.mmap(self.descriptor, 64, offset=IORING_OFF_SQES)
        self.request_count = 0

    def run_request(self, opcode: int, descriptor: int, buffer: bytearray | mmap.mmap, offset: int, flags: int = 0) -> int:
        """See AioQueue.run_request."""
        self.entry[:] = struct.pack("B3xiQQII32x", opcode, descriptor, offset, get_address(buffer), len(buffer), flags)
        completion_offset = self.completions_offset + self.request_count % 2 * 16
        self.request_count += 1
        struct.pack_into("I", self.rings, self.tail_offset, self.request_count)
        assert LIBC.syscall(IO_URING_ENTER, self.descriptor, 1, 1, IORING_ENTER_GETEVENTS, None, None) == 1
        (result,) = struct.unpack_from("8xi", self.rings, completion_offset)
        struct.pack_into("I", self.rings, self.head_offset, self.request_count)
        return check_result(result)


def create_queue() -> AioQueue | RingQueue:
    """Uses io_uring if the script has the flag --io-uring."""
    return RingQueue() if "--io-uring" in sys.argv else AioQueue()
