{{- /* Each node has its own certificate and address, and so its own StatefulSet and Service. */}}
{{- range .Values.server.nodes }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name | quote }}
  labels: {{- include "kivo.labels" (list $ "server") | nindent 4 }}
  annotations: {{- toYaml $.Values.server.serviceAnnotations | nindent 4 }}
spec:
  type: {{ $.Values.server.serviceType }}
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector:
    {{- include "kivo.labels" (list $ "server") | nindent 4 }}
    kivo.kivane.io/node: {{ .name | quote }}
  ports:
    - {name: kivo, port: 7400, targetPort: kivo}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name | quote }}
  labels: {{- include "kivo.labels" (list $ "server") | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ .name | quote }}
  # An upgrade must not restart two regions at once: delete the pods one at a time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "kivo.labels" (list $ "server") | nindent 6 }}
      kivo.kivane.io/node: {{ .name | quote }}
  template:
    metadata:
      labels:
        {{- include "kivo.labels" (list $ "server") | nindent 8 }}
        kivo.kivane.io/node: {{ .name | quote }}
        kivo.kivane.io/region: {{ .region | quote }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "7401"
    spec:
      automountServiceAccountToken: false
      imagePullSecrets: {{- toYaml $.Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- include "kivo.regionSelector" (list $ .region) | nindent 8 }}
      tolerations: {{- toYaml $.Values.server.tolerations | nindent 8 }}
      securityContext: {{- include "kivo.restrictedPod" $ | nindent 8 }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "kivo.labels" (list $ "server") | nindent 20 }}
      {{- with $.Values.server.sysctls }}
      initContainers:
        # securityContext.sysctls would need --allowed-unsafe-sysctls on every kubelet.
        - name: set-sysctls
          {{- include "kivo.image" $ | nindent 10 }}
          command: [sh, -c]
          args:
            - |
              {{- range $name, $value := . }}
              {{- $text := include "kivo.formatNumber" $value }}
              echo {{ $text | squote }} >/proc/sys/{{ replace "." "/" $name }} || echo "cannot set {{ $name }}" >&2
              {{- end }}
          securityContext: {privileged: true, runAsNonRoot: false, runAsUser: 0}
      {{- end }}
      containers:
        - name: server
          {{- include "kivo.image" $ | nindent 10 }}
          args: [server, --config=/etc/kivo/node.yaml, --log-format=json]
          securityContext: {{- include "kivo.restrictedContainer" $ | nindent 12 }}
          resources: {{- toYaml $.Values.server.resources | nindent 12 }}
          ports:
            - {name: kivo, containerPort: 7400}
            - {name: http, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            timeoutSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/kivo, readOnly: true}
            - {name: data, mountPath: /var/lib/kivo}
      volumes:
        - name: config
          secret: {secretName: {{ .name | quote }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.server.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ include "kivo.formatNumber" $.Values.server.storageSize | quote }}}
{{- end }}
{{- if .Values.server.nodes }}
{{- range .Values.regions }}
---
# The discovery address of the region, which reaches any of its ready nodes.
apiVersion: v1
kind: Service
metadata:
  name: {{ printf "discovery-%s" .name | replace "." "-" | trunc 63 | quote }}
  labels: {{- include "kivo.labels" (list $ "server") | nindent 4 }}
  annotations: {{- toYaml $.Values.server.serviceAnnotations | nindent 4 }}
spec:
  type: {{ $.Values.server.discoveryServiceType | default "ClusterIP" }}
  selector:
    {{- include "kivo.labels" (list $ "server") | nindent 4 }}
    kivo.kivane.io/region: {{ .name | quote }}
  ports:
    - {name: kivo, port: 7400, targetPort: kivo}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-servers
  labels: {{- include "kivo.labels" (list . "server") | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "kivo.labels" (list . "server") | nindent 6 }}
{{- end }}
