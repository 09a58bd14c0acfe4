package metapb

import "syscall"

// NewOperation wraps a namespace operation for submission.
func NewOperation(operation *NamespaceOperation) *Operation {
	return &Operation{Kind: &Operation_Namespace{Namespace: operation}}
}

// GetError returns the errno of the result as a syscall.Errno, or nil if it is 0.
func (result *NamespaceResult) GetError() error {
	if result.GetErrno() == 0 {
		return nil
	}
	return syscall.Errno(result.GetErrno())
}
