package client

// RemoveSubdirectories runs a DeepRemoval on a tree of any depth.
var RemoveSubdirectories = DeepRemoval.removeSubdirectories
