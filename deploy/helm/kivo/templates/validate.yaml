{{- /* Helm has parsed the values before any template runs, so 0770 is 504, 1.10 is 1.1 and no is false. Only quotes keep the text. */}}
{{- $values := .Values }}
{{- $storageClass := default dict $values.csi.storageClass }}
{{- range $key := list "image" "imagePullSecrets" "regionLabel" "regions" }}
{{- include "kivo.requireStrings" (list $key (get $values $key)) }}
{{- end }}
{{- include "kivo.requireStrings" (list "server" (omit $values.server "resources" "tolerations" "storageSize" "sysctls")) }}
{{- include "kivo.requireStrings" (list "csi" (omit $values.csi "enabled" "tenants" "resources" "tolerations" "storageClass")) }}
{{- include "kivo.requireStrings" (list "csi.storageClass" (omit $storageClass "create")) }}
{{- /* "false" in quotes would count as true. */}}
{{- range $path, $value := dict "csi.enabled" $values.csi.enabled "csi.tenants" $values.csi.tenants "csi.storageClass.create" $storageClass.create }}
{{- if kindIs "string" $value }}
{{- fail (printf "%s is the string %q: expected true or false without quotes" $path $value) }}
{{- end }}
{{- end }}
{{- if and .Values.csi.tenants (not .Values.csi.adminSecret) }}
{{- fail "csi.tenants needs csi.adminSecret" }}
{{- end }}
