"""PHP's fwrite and ftruncate, and truncate(1), fail with EINTR when another mount has written to the file since their open.

Trigger: the mount is in another PID namespace. No fault, and no RWF_APPEND. Expected: success, as in 4f320e9.
--control uses a mount that sees the callers.
"""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

# Each value has the hidden command and west's, which is the same if it is None.
APPEND = "for i in 1 2 3; do echo record >> $F; sleep 0.1; done"
CASES = {
    "truncate": ("truncate -s 0 $F", APPEND),
    "php_unlocked": ("""php -r '$f = fopen(getenv("F"), "c"); ftruncate($f, 0) or exit(3); fwrite($f, "state") === 5 or exit(4);'""", None),
    "php_lock_ex": ("""php -r 'for ($i = 0; $i < 5; $i++) file_put_contents(getenv("F"), str_repeat("s", rand(0, 3)), LOCK_EX) !== false or exit(3);'""", None),
    "php_locked_queue": ("""php -r '$f = fopen(getenv("F"), "c+"); for ($i = 0; $i < 9; $i++) { flock($f, LOCK_EX);
        if (rand(0, 1)) { ftruncate($f, 0) or exit(3); } else { rewind($f); fwrite($f, "job") or exit(4); } flock($f, LOCK_UN); usleep(9000); }'""", None),
    "php_lock_file": ("""php -r '$f = fopen(getenv("F"), "c"); $l = fopen(getenv("F") . ".lock", "c"); for ($i = 0; $i < 9; $i++) { flock($l, LOCK_EX);
        if (rand(0, 1)) { ftruncate($f, 0) or exit(3); } else { rewind($f); fwrite($f, "job") or exit(4); } flock($l, LOCK_UN); usleep(9000); }'""", None),
    "bash_read_write": ("echo state 1<> $F", "echo other > $F; : > $F"),
    "bash_redirection": ("echo state > $F", None),
    **{
        f"sqlite_{mode}": (f"sqlite3 -cmd '.timeout 60000' $F 'pragma journal_mode={mode}; begin immediate; create table if not exists t(x); insert into t values(randomblob(5000)); commit'; s=$?; sleep 0.5; exit $s", None)
        for mode in ("truncate", "persist")
    },
}


@contextlib.contextmanager
def mount_in_pid_namespace(cluster: DevCluster, *wrapper: str) -> Iterator[Path]:
    """Mounts the volume in east from a new PID namespace, as a container does. wrapper precedes the command."""
    mount_point, state_path = cluster.scratch / "parent" / "mount", cluster.scratch / "mount.state"
    mount_point.mkdir(parents=True)
    configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
    arguments = [KIVO, "mount", "--config", configuration_path, "--state-file", state_path, mount_point]
    process = subprocess.Popen(["unshare", "--pid", "--kill-child=TERM", *wrapper, *arguments], stderr=subprocess.DEVNULL)
    try:
        while not state_path.exists():
            if process.poll() is not None:
                raise RuntimeError(f"kivo mount exited with status {process.returncode}")
            time.sleep(0.1)
        yield mount_point
    finally:
        for parent in cluster.scratch.glob("parent*"):
            cluster.run_command("umount", "--lazy", parent / "mount", check=False)
        process.kill()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount:
        deadline = time.monotonic() + 30

        def count_failures(path: Path, command: str) -> int:
            results = []
            while time.monotonic() < deadline:
                results.append(subprocess.run(["env", f"F={path}", "bash", "-c", command], capture_output=True, text=True))
            failures = [(result.returncode, result.stderr[-45:]) for result in results if result.returncode]
            print(f"{path.parent.name} {path.name}: {len(failures)} of {len(results)} {set(failures)}\n", end="", flush=True)
            return len(failures)

        with ThreadPoolExecutor(2 * len(CASES)) as pool:
            futures = []
            for name, (command, other_command) in CASES.items():
                futures.append(pool.submit(count_failures, (cluster.east if is_control else mount) / name, command))
                futures.append(pool.submit(count_failures, cluster.west / name, other_command or command))
        for name in CASES:
            if name.startswith("sqlite"):
                print(name, cluster.run_command("sqlite3", cluster.europe / name, "pragma integrity_check; select count(*) from t").stdout.split())
        if failure_count := sum(future.result() for future in futures):
            raise PromiseBroken("every command to succeed", f"{failure_count} failures")


run_script(check)
