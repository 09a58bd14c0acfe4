#!/usr/bin/env bash
# Usage: unshare --net confine.sh COMMAND [ARGUMENT...]
# Runs COMMAND in a network namespace where each socket sockets/HOST_PORT is served at HOST:PORT, and nothing else exists.
set -euo pipefail
shopt -s nullglob

busybox ip link set lo up
for socket in sockets/*; do
	address=${socket#sockets/}
	setpriv --pdeathsig KILL socat -b 262144 "TCP-LISTEN:${address#*_},bind=${address%_*},nodelay,backlog=128,fork" "UNIX:$socket" &>/dev/null &
done
exec "$@"
