{{- if .Values.csi.enabled }}
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: {{ include "kivo.driverName" . }}
  labels: {{- include "kivo.labels" (list . "csi") | nindent 4 }}
spec:
  attachRequired: false
  # The pod's name becomes the name of the mount's session.
  podInfoOnMount: true
  # The kubelet would otherwise walk the whole volume to apply fsGroup.
  fsGroupPolicy: None
  # The kubelet then publishes each volume periodically, which replaces a mount that is dead or that a restore has outdated.
  requiresRepublish: true
  volumeLifecycleModes: [Persistent]
{{- with .Values.csi.storageClass }}
{{- if .create }}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: {{ .name | quote }}
  labels: {{- include "kivo.labels" (list $ "csi") | nindent 4 }}
provisioner: {{ include "kivo.driverName" $ }}
reclaimPolicy: {{ .reclaimPolicy }}
mountOptions: {{- toYaml .mountOptions | nindent 2 }}
{{- $parameters := .parameters | default dict }}
{{- if $.Values.csi.tenants }}
allowVolumeExpansion: true
{{- /* The parameters of an existing class are immutable. */}}
{{- $existing := lookup "storage.k8s.io/v1" "StorageClass" "" .name }}
{{- if or (not $existing) (dig "parameters" "enforceSize" "" $existing) }}
{{- $parameters = merge dict $parameters (dict "enforceSize" "true") }}
{{- end }}
{{- end }}
{{- with $parameters }}
parameters:
  {{- range $key, $value := . }}
  {{ $key }}: {{ $value | quote }}
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
