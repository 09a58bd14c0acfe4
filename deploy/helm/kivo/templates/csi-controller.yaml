{{- if .Values.csi.enabled }}
{{- $name := printf "%s-csi-controller" .Release.Name }}
{{- $labels := include "kivo.labels" (list . "csi-controller") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
  - {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses, csinodes], verbs: [get, list, watch]}
  {{- if .Values.csi.adminSecret }}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshots, volumesnapshotclasses], verbs: [get, list, watch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents], verbs: [get, list, watch, update, patch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents/status], verbs: [update, patch]}
  {{- end }}
  {{- if .Values.csi.tenants }}
  - {apiGroups: [""], resources: [persistentvolumeclaims/status], verbs: [patch]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, list, watch, create, update, delete]}
{{- range list "ClusterRole" "Role" }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ . }}Binding
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ . }}, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ $.Release.Namespace | quote }}}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ $name }}
      imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 8 }}
      securityContext: {{- include "kivo.restrictedPod" . | nindent 8 }}
      containers:
        - name: plugin
          {{- include "kivo.image" . | nindent 10 }}
          args:
            - csi
            {{- if .Values.csi.adminSecret }}
            - --config=/etc/kivo/admin.yaml
            - --snapshots
            {{- else }}
            - --config=/etc/kivo/client.yaml
            {{- end }}
            {{- if .Values.csi.tenants }}
            - --tenants
            {{- end }}
            - --endpoint=unix:///csi/csi.sock
            - --node-id=controller
            - --region={{ .Values.csi.controllerRegion | default (first .Values.regions).name }}
            - --log-format=json
          securityContext: {{- include "kivo.restrictedContainer" . | nindent 12 }}
          resources: {{- toYaml .Values.csi.resources | nindent 12 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: config, mountPath: /etc/kivo, readOnly: true}
        - name: provisioner
          image: {{ .Values.csi.provisionerImage }}
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=5m]
          securityContext: {{- include "kivo.restrictedContainer" . | nindent 12 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
        {{- if .Values.csi.adminSecret }}
        - name: snapshotter
          image: {{ .Values.csi.snapshotterImage }}
          args: [--csi-address=/csi/csi.sock, --leader-election]
          securityContext: {{- include "kivo.restrictedContainer" . | nindent 12 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
        {{- end }}
        {{- if .Values.csi.tenants }}
        - name: resizer
          image: {{ .Values.csi.resizerImage }}
          # Expansion is online, so the resizer need not watch pods.
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=1m, --handle-volume-inuse-error=false]
          securityContext: {{- include "kivo.restrictedContainer" . | nindent 12 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
        {{- end }}
      volumes:
        - name: socket
          emptyDir: {}
        - name: config
          secret: {secretName: {{ .Values.csi.adminSecret | default .Values.csi.clientSecret | quote }}, defaultMode: 0440}
{{- end }}
