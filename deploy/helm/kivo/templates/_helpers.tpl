{{- define "kivo.driverName" -}}kivo.kivane.io{{- end }}

{{- define "kivo.image" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{/* Takes (list ROOT COMPONENT). */}}
{{- define "kivo.labels" -}}
app.kubernetes.io/name: kivo
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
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

{{/* Takes (list PATH VALUE), and fails if VALUE is or contains a number or a boolean. */}}
{{- define "kivo.requireStrings" -}}
{{- $path := first . }}
{{- $value := last . }}
{{- if or (kindIs "map" $value) (kindIs "slice" $value) }}
{{- range $key, $child := $value }}{{ include "kivo.requireStrings" (list (printf "%s.%v" $path $key) $child) }}{{ end }}
{{- else if not (or (kindIs "string" $value) (kindIs "invalid" $value)) }}
{{- fail (printf "%s was read as %v, which is no string: put the value in quotes, or use --set-string" $path $value) }}
{{- end }}
{{- end }}

{{/* Helm holds numbers as floats, and would print 33554432 as 3.3554432e+07. */}}
{{- define "kivo.formatNumber" -}}
{{ if and (kindIs "float64" .) (eq . (floor .)) }}{{ int64 . }}{{ else }}{{ . }}{{ end }}
{{- end }}
