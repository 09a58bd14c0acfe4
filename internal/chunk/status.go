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

// ToStatus converts err to a gRPC status error. Errors of no known kind become Unavailable.
func ToStatus(err error) error {
	if err == nil {
		return nil
	}
	for _, entry := range statusCodes {
		if errors.Is(err, entry.kind) {
			return status.Error(entry.code, err.Error())
		}
	}
	return status.Error(codes.Unavailable, err.Error())
}

// FromStatus is the inverse of ToStatus. Every other failure becomes ErrUnavailable.
func FromStatus(err error) error {
	if err == nil {
		return nil
	}
	remoteStatus := status.Convert(err)
	for _, entry := range statusCodes {
		if remoteStatus.Code() == entry.code {
			return &remoteError{kind: entry.kind, message: remoteStatus.Message()}
		}
	}
	return &remoteError{kind: ErrUnavailable, message: remoteStatus.Message()}
}

type remoteError struct {
	kind    error
	message string
}

func (err *remoteError) Error() string { return err.message }
func (err *remoteError) Unwrap() error { return err.kind }
