apiVersion: v2
name: kivo
description: Servers and CSI driver of Kivo, one POSIX volume that is writable from three regions
type: application
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.28.0-0"
