image:
  # Build it from the Dockerfile and push it to your registry.
  repository: kivo
  # Defaults to the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# The node label that holds the region.
regionLabel: topology.kubernetes.io/region

# The Kivo regions that have nodes in this Kubernetes cluster, and the value of regionLabel in each.
regions:
  - {name: east, labelValue: east}
  - {name: west, labelValue: west}
  - {name: europe, labelValue: europe}

server:
  # The servers in this Kubernetes cluster. Each needs a Secret with the name of the
  # node, made from nodes/NAME of `kivo init`. Use [] if the servers run elsewhere.
  nodes:
    - {name: east-node-0, region: east}
    - {name: west-node-0, region: west}
    - {name: europe-node-0, region: europe}
  # Use LoadBalancer if the regions are separate Kubernetes clusters.
  serviceType: ClusterIP
  # The same for the Service discovery-REGION of each region.
  discoveryServiceType: ClusterIP
  serviceAnnotations: {}
  # A class of local or block storage; never Kivo's own. Empty selects the default class.
  storageClassName: ""
  storageSize: 100Gi
  resources:
    requests: {cpu: "2", memory: 4Gi}
  tolerations: []
  # A privileged init container sets these in each server's network namespace. Use null to omit it.
  sysctls:
    net.ipv4.tcp_rmem: 4096 4194304 33554432
    net.ipv4.tcp_wmem: 4096 4194304 33554432
    net.ipv4.tcp_slow_start_after_idle: 0
    net.ipv4.tcp_congestion_control: cubic

csi:
  enabled: true
  # A Secret made from one of the clients/NAME directories of `kivo init`.
  clientSecret: kivo-client
  # A Secret with admin.yaml, cluster.yaml, ca.crt, tls.crt and tls.key of `kivo init`. If set, the controller serves VolumeSnapshots.
  adminSecret: ""
  # Makes each new claim a tenant, with its own statistics and expansion. It needs adminSecret, and no mount of version 3.
  tenants: false
  kubeletDirectory: /var/lib/kubelet
  # A host directory for the credentials, the records and the log of mounts.
  stateDirectory: /var/lib/kivo-csi
  # A cgroup v2 of the host. Mounts run in it, so that they outlive the plugin's pod.
  mountCgroup: kivo-mounts
  # The region that the provisioner connects to. Defaults to the first one.
  controllerRegion: ""
  provisionerImage: registry.k8s.io/sig-storage/csi-provisioner:v5.2.0
  snapshotterImage: registry.k8s.io/sig-storage/csi-snapshotter:v8.2.0
  resizerImage: registry.k8s.io/sig-storage/csi-resizer:v1.13.2
  registrarImage: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.13.0
  resources:
    requests: {cpu: 10m, memory: 32Mi}
  tolerations:
    - operator: Exists
  storageClass:
    create: true
    name: kivo
    reclaimPolicy: Delete
    # parent, mode, uid and gid of provisioned directories, in quotes: {mode: "2770", gid: "33"}.
    # With tenants, a new class also has enforceSize: "true".
    parameters: {}
    # ro, idmap, allow-hidden-callers, cache-size=SIZE and log-level=LEVEL.
    mountOptions: []
