package chunk

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// gRPC itself generates none of these codes, so a transport failure is never mistaken for an answer.
// FailedPrecondition is taken: transport.Server returns it for another protocol version or cluster file.
var statusCodes = []struct {
	kind error
	code codes.Code
}{
	{ErrNotFound, codes.NotFound},
	{ErrCorrupt, codes.DataLoss},
	{ErrAwaitingCollection, codes.AlreadyExists},
	{ErrNoSpace, codes.OutOfRange},
	{ErrRefused, codes.Aborted},
	{ErrUnauthorized, codes.PermissionDenied},
	{ErrInvalid, codes.InvalidArgument},
}

// EncodeError returns the gRPC status code of err, which is not nil. Errors of no known kind become Unavailable.
func EncodeError(err error) uint32 {
	for _, entry := range statusCodes {
		if errors.Is(err, entry.kind) {
			return uint32(entry.code)
		}
	}
	return uint32(codes.Unavailable)
}

// DecodeError is the inverse of EncodeError. Code 0 is nil, and every unknown code is ErrUnavailable.
func DecodeError(code uint32, message string) error {
	if codes.Code(code) == codes.OK {
		return nil
	}
	for _, entry := range statusCodes {
		if codes.Code(code) == entry.code {
			return &remoteError{kind: entry.kind, message: message}
		}
	}
	return &remoteError{kind: ErrUnavailable, message: message}
}

// ToStatus converts err to a gRPC status error.
func ToStatus(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Code(EncodeError(err)), err.Error())
}

// FromStatus is the inverse of ToStatus. Every other failure becomes ErrUnavailable.
func FromStatus(err error) error {
	remoteStatus := status.Convert(err)
	return DecodeError(uint32(remoteStatus.Code()), remoteStatus.Message())
}

type remoteError struct {
	kind    error
	message string
}

func (err *remoteError) Error() string { return err.message }
func (err *remoteError) Unwrap() error { return err.kind }
