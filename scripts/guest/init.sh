#!/busybox sh
# Process 1 of the guest. Its root is the host's, read-only, under an overlay on a scratch disk.
set -e
/busybox mkdir -p /bin /dev /proc /host /disk /guest
/busybox --install -s /bin
export PATH=/bin
mount -t proc proc /proc
mount -t devtmpfs dev /dev
# A module for a CPU feature that the emulator lacks fails to load. The mounts below detect any other failure.
for module in /modules/*; do insmod "$module" || true; done

mount -t 9p -o ro,trans=virtio,version=9p2000.L,msize=512000,cache=loose host /host
mount -t ext4 /dev/vda /disk
mkdir /disk/upper /disk/work
mkdir -m 1777 /disk/tmp
mount -t overlay -o lowerdir=/host,upperdir=/disk/upper,workdir=/disk/work root /guest
mkdir -p /guest/scratch
mount -o bind /disk/tmp /guest/scratch
mount -t proc proc /guest/proc
mount -t sysfs sys /guest/sys
mount -t devtmpfs dev /guest/dev
mkdir /dev/shm
mount -t tmpfs shm /guest/dev/shm
mount -t tmpfs run /guest/run
ln -s /proc/self/fd /dev/fd
for descriptor in 0:in 1:out 2:err; do ln -s "/proc/self/fd/${descriptor%:*}" "/dev/std${descriptor#*:}"; done
chmod 666 /dev/fuse
# Every loopback address but 127.0.0.1 leads to the emulator, so a dev cluster's addresses need no translation.
ip link set lo up
ip address flush dev lo
ip address add 127.0.0.1/32 dev lo
echo 1 >/proc/sys/net/ipv4/conf/eth0/route_localnet
ip address add 10.0.2.15/24 dev eth0
ip link set eth0 up
ip route add 127.0.0.0/8 via 10.0.2.2
cp /busybox /command /guest/run

# Port 1 carries the command's output, and port 2 its exit status. A command that cannot exit writes /run/status itself.
mkfifo /guest/run/status
until [ -e /dev/vport*p2 ]; do sleep 0.1; done
exec switch_root /guest /run/busybox sh -c '
	{ /bin/bash /run/command 2>&1 </dev/null; echo $? >/run/status; } | /run/busybox cat >$(echo /dev/vport*p1) &
	/run/busybox cat /run/status >$(echo /dev/vport*p2)
	# The output ends now, unless a process that holds it open is left.
	for _ in $(/run/busybox seq 50); do kill -0 $! 2>/dev/null && /run/busybox sleep 0.1; done
	echo b >/proc/sysrq-trigger'
