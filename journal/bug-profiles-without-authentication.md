# Any host could profile a node

- Found by: the list of documented limits.
- Symptom: the deployment instructions bind `http_listen` to all interfaces, and `/debug/pprof/` had no authentication.
- Cause: profiles shared the listener that Prometheus and the kubelet must reach.
- Fix: profiles are served only to loopback peers. Metrics and health checks stay open.
- Test: `TestProfilesAreServedOnlyToLoopback`.
- Cost: a profile from another host needs a tunnel.
