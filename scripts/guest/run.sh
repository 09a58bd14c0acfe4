#!/usr/bin/env bash
# Usage: run.sh COMMAND [ARGUMENT...]
# Runs COMMAND as root in an emulated Debian kernel, in the current directory, and exits with its status.
# The guest sees the host's files, discards its own changes, and reaches no address but those of KIVO_GUEST_CLUSTER.
# COMMAND inherits PATH, HOME and KIVO_*. TMPDIR is an empty ext4 file system.
#
#   KIVO_GUEST_CLUSTER    absolute directory of a running dev cluster, whose mounts move into the guest and stay stopped afterwards
#   KIVO_TEST_EXECUTABLE  the kivo binary that runs these mounts (default bin/kivo)
#   GUEST_KERNEL          Debian's kernel metapackage (default linux-image-amd64, which is Linux 6.1 on Debian 12)
#   GUEST_CPU_COUNT       virtual CPUs (default 2)
set -euo pipefail
(($# > 0)) || { echo "usage: $0 COMMAND [ARGUMENT...]" >&2; exit 2; }

script_directory=$(dirname "$(realpath "$0")")
readonly metapackage=${GUEST_KERNEL:-linux-image-amd64}
readonly image_directory=${XDG_CACHE_HOME:-$HOME/.cache}/kivo/guest/$metapackage
readonly cpu_count=${GUEST_CPU_COUNT:-2}

mkdir -p "$image_directory"
(
	flock 9
	[[ $image_directory/vmlinuz -nt $script_directory/build-image.sh ]] || "$script_directory/build-image.sh" "$metapackage" "$image_directory"
) 9>"$image_directory/lock"

run_directory=$(mktemp -d)
trap 'rm -rf "$run_directory"' EXIT
# With restrict=on, the emulator drops every packet that matches no guestfwd rule.
network=user,model=virtio-net-pci,restrict=on,ipv6=off,net=127.0.0.0/8,host=127.0.0.2,dns=127.0.0.3,dhcpstart=127.0.0.15
if [[ -n ${KIVO_GUEST_CLUSTER:-} ]]; then
	readonly control_address=127.0.0.4:80
	ln -s "$KIVO_GUEST_CLUSTER/run/control.sock" "$run_directory"
	network+=",guestfwd=tcp:$control_address-cmd:socat STDIO UNIX:control.sock"
	for address in $(grep -rhoE --include='*.yaml' --exclude-dir=mnt --exclude-dir=data '\b127(\.[0-9]+){3}:[0-9]+' "$KIVO_GUEST_CLUSTER" | sort -u); do
		network+=",guestfwd=tcp:$address-cmd:socat -b 262144 FD:0,,nodelay TCP:$address,,nodelay"
	done
	set -- "${KIVO_TEST_EXECUTABLE:-$script_directory/../../bin/kivo}" dev attach --log-level warn --dir "$KIVO_GUEST_CLUSTER" "$control_address" -- "$@"
fi
cp "$script_directory/init.sh" "$run_directory/init"
{
	declare -p PATH HOME "${!KIVO_@}"
	printf 'export TMPDIR=/scratch\ncd %q && exec' "$PWD"
	printf ' %q' "$@"
} >"$run_directory/command"
cd "$run_directory"
# The kernel unpacks concatenated archives in order.
printf '%s\n' init command | busybox cpio -o -H newc 2>/dev/null | cat "$image_directory/initramfs" - >initramfs
truncate --size 16G disk
/sbin/mkfs.ext4 -q -O ^has_journal disk

# QEMU reopens /dev/stdout, which would not share the offset of a redirection to a file. Hence the pipe.
setpriv --pdeathsig KILL qemu-system-x86_64 -nodefaults -display none -no-reboot -nic "$network" \
	-accel tcg,thread=multi -cpu Nehalem -smp "$cpu_count" -m 2G \
	-kernel "$image_directory/vmlinuz" -initrd initramfs \
	-append 'kivo_guest cryptomgr.notests console=ttyS0 quiet panic=-1 oops=panic mitigations=off tsc=reliable' \
	-drive file=disk,format=raw,if=virtio,cache=unsafe \
	-virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
	-serial file:console -device virtio-serial \
	-chardev file,id=output,path=/dev/stdout,append=on -device virtserialport,nr=1,chardev=output \
	-chardev file,id=status,path=status -device virtserialport,nr=2,chardev=status | cat

[[ -s status ]] || { echo "the guest stopped before the command exited; its console:" >&2; cat console >&2; exit 1; }
exit "$(<status)"
