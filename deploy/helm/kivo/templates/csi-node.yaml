{{- if .Values.csi.enabled }}
{{- $csi := .Values.csi }}
{{- $pluginDirectory := printf "%s/plugins/%s" $csi.kubeletDirectory (include "kivo.driverName" .) }}
{{- /* One DaemonSet per region passes the node's region without access to the API server. */}}
{{- range .Values.regions }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $.Release.Name }}-csi-{{ .name }}
  labels: {{- include "kivo.labels" (list $ "csi-node") | nindent 4 }}
spec:
  selector:
    matchLabels:
      {{- include "kivo.labels" (list $ "csi-node") | nindent 6 }}
      kivo.kivane.io/region: {{ .name | quote }}
  template:
    metadata:
      labels:
        {{- include "kivo.labels" (list $ "csi-node") | nindent 8 }}
        kivo.kivane.io/region: {{ .name | quote }}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      # Mounts outlive this pod, so they must not depend on its PID or network namespace.
      hostPID: true
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      imagePullSecrets: {{- toYaml $.Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- include "kivo.regionSelector" (list $ .name) | nindent 8 }}
      tolerations: {{- toYaml $csi.tolerations | nindent 8 }}
      securityContext: {runAsUser: 0, runAsGroup: 0}
      initContainers:
        # A Secret's files vanish with the pod, and running mounts read them again.
        - name: copy-credentials
          {{- include "kivo.image" $ | nindent 10 }}
          command: [sh, -ec]
          args:
            - |
              umask 077
              mkdir -p /state/config /state/incoming
              cp -L /secret/* /state/incoming/
              mv /state/incoming/* /state/config/
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: state, mountPath: /state}
      containers:
        - name: plugin
          {{- include "kivo.image" $ | nindent 10 }}
          args:
            - csi
            - --config={{ $csi.stateDirectory }}/config/client.yaml
            - --endpoint=unix:///csi/csi.sock
            - --node-id=$(NODE_NAME)
            - --region={{ .name }}
            - --state-dir={{ $csi.stateDirectory }}/mounts
            - --mount-cgroup=/host/cgroup/{{ $csi.mountCgroup }}
            - --log-format=json
          env:
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          securityContext: {privileged: true}
          resources: {{- toYaml $csi.resources | nindent 12 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: state, mountPath: {{ $csi.stateDirectory }}}
            - {name: cgroup, mountPath: /host/cgroup}
            - {name: pods, mountPath: {{ $csi.kubeletDirectory }}/pods, mountPropagation: Bidirectional}
        - name: registrar
          image: {{ $csi.registrarImage }}
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path={{ $pluginDirectory }}/csi.sock
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - name: secret
          secret: {secretName: {{ $csi.clientSecret | quote }}}
        - name: socket
          hostPath: {path: {{ $pluginDirectory }}, type: DirectoryOrCreate}
        - name: state
          hostPath: {path: {{ $csi.stateDirectory }}, type: DirectoryOrCreate}
        - name: cgroup
          hostPath: {path: /sys/fs/cgroup, type: Directory}
        - name: pods
          hostPath: {path: {{ $csi.kubeletDirectory }}/pods, type: Directory}
        - name: registration
          hostPath: {path: {{ $csi.kubeletDirectory }}/plugins_registry, type: Directory}
{{- end }}
{{- end }}
