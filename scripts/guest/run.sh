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
# The emulator's own guestfwd would fork for each connection, which stalls the guest.
mkdir "$run_directory/sockets"
if [[ -n ${KIVO_GUEST_CLUSTER:-} ]]; then
	readonly control_address=127.0.0.4:80
	ln -s "$KIVO_GUEST_CLUSTER/run/control.sock" "$run_directory/sockets/${control_address/:/_}"
	addresses=$(grep -rhoE --include='*.yaml' --exclude-dir=mnt --exclude-dir=data '\b127(\.[0-9]+){3}:[0-9]+' "$KIVO_GUEST_CLUSTER" | sort -u)
	for address in $addresses; do
		setpriv --pdeathsig TERM socat -b 262144 "UNIX-LISTEN:$run_directory/sockets/${address/:/_},backlog=128,fork,unlink-close=0" "TCP:$address,nodelay" &>/dev/null &
		until [[ -S $run_directory/sockets/${address/:/_} ]]; do kill -0 $! && sleep 0.01 || exit 1; done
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

user_options=()
((EUID == 0)) || user_options=(--map-root-user)
# QEMU reopens /dev/stdout, which would not share the offset of a redirection to a file. Hence the pipe.
setpriv --pdeathsig KILL unshare --net "${user_options[@]}" "$script_directory/confine.sh" \
	qemu-system-x86_64 -nodefaults -display none -no-reboot -nic user,model=virtio-net-pci,ipv6=off \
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
