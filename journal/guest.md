# Mount tests on another kernel

Linux 6.1 lost a saved write that the development kernel kept, and no test ran there. KVM boots no guest on the CI machines, so
the guest is emulated. All figures are from a 32-core host that other work loaded to between 25 and 400.

| Option | Result |
|---|---|
| A root image from `mmdebstrap` | Not repeated: an earlier trial took 5 minutes. An initramfs with the host's root over 9p took 10 s to build, and boots in about 13 s. |
| The whole dev cluster in the guest | It started in 28 s, and then saturated four emulated processors while idle, a third of it in AES-GCM. |
| Nodes on the host, through QEMU's `guestfwd` | Worked on a quiet host. QEMU forks in its main loop for each connection: 38 ms each, and with six guests, five of 20 tests could not even mount. |
| **Nodes on the host, through relays into an empty network namespace** | 15 ms per connection, off the main loop. Chosen. |

The failed mounts were first blamed on slow cryptography. A signature check takes 1.7 ms in the guest, against a timeout of 5 s.

The guest found that the supervisor dropped a paused daemon's pages too slowly. Isolating one locked page took 149 drops, each on a
new thread, and a drop that was only slow caused 593. Both now take at most 32.
