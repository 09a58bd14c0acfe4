package metapb

// IsWriterUpdate reports whether write, which may be nil, changes nothing that a read returns.
func (write *Write) IsWriterUpdate() bool { return write.GetWriter() != nil && write.Create == nil }
