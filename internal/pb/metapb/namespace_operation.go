package metapb

// NewOperation wraps a namespace operation for submission.
func NewOperation(operation *NamespaceOperation) *Operation {
	return &Operation{Kind: &Operation_Namespace{Namespace: operation}}
}
