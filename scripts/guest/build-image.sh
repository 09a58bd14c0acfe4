#!/usr/bin/env bash
# Usage: build-image.sh METAPACKAGE DIRECTORY
# Writes vmlinuz and initramfs of the Debian kernel that METAPACKAGE depends on to DIRECTORY.
# Downloads the kernel from the machine's apt sources, and does not install it.
set -euo pipefail

readonly metapackage=$1 image_directory=$2
readonly modules=(virtio_pci virtio_blk virtio_console virtio_net 9pnet_virtio 9p crc32c_generic ext4 overlay fuse)

package=$(apt-cache depends "$metapackage" | awk '$1 == "Depends:" && /linux-image/ { print $2; exit }')
[[ -n $package ]] || { echo "apt has no kernel metapackage '$metapackage'; run apt-get update" >&2; exit 1; }

mkdir -p "$image_directory"
work_directory=$(mktemp -d "$image_directory/build.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$package"
dpkg --extract ./*.deb package
release=$(basename package/lib/modules/*)
/sbin/depmod --basedir package "$release"

mkdir -p root/modules
cp "$(command -v busybox)" root/busybox
# The numeric prefix preserves the dependency order.
index=100
/sbin/modprobe --all --show-depends --dirname "$PWD/package" --set-version "$release" "${modules[@]}" |
	awk '$1 == "insmod" && !seen[$2]++ { print $2 }' |
	while read -r module; do cp "$module" "root/modules/$((index++))-${module##*/}"; done
(cd root && find . | busybox cpio -o -H newc) >initramfs 2>/dev/null
# The kernel is renamed last, because its presence marks a complete image.
mv initramfs ../initramfs
touch package/boot/vmlinuz-*
mv package/boot/vmlinuz-* ../vmlinuz
