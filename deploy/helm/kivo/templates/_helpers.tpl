{{- define "kivo.driverName" -}}kivo.kivane.io{{- end }}

{{- define "kivo.image" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{/* Takes (list ROOT COMPONENT). */}}
{{- define "kivo.labels" -}}
app.kubernetes.io/name: kivo
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* Takes (list ROOT REGION), and fails if the region is not listed. */}}
{{- define "kivo.regionSelector" -}}
{{- $values := (first .).Values }}
{{- $name := last . }}
{{- $labelValue := "" }}
{{- range $values.regions }}{{ if eq .name $name }}{{ $labelValue = .labelValue }}{{ end }}{{ end -}}
{{ $values.regionLabel }}: {{ required (printf "region %q has no labelValue in regions" $name) $labelValue | quote }}
{{- end }}

{{- define "kivo.restrictedContainer" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
{{- end }}

{{- define "kivo.restrictedPod" -}}
runAsNonRoot: true
runAsUser: 7400
runAsGroup: 7400
fsGroup: 7400
fsGroupChangePolicy: OnRootMismatch
seccompProfile: {type: RuntimeDefault}
{{- end }}
