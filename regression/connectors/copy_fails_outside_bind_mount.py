"""`kivo cp -r` fails in a working directory that was moved out of its bind mount.

Trigger: a job works in tenant/job through a bind mount of tenant, and another mount moves the job to done/. --control moves nothing.
Expected: `kivo cp -r SOURCE .` succeeds, as `cp -r` does.
"""

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

SCRIPT = 'mount --bind "$1/tenant" "$3/bind" && cd "$3/bind/job" && $4 "$2/tenant/job" "$2/done/" && ls -R "$1/done" && cp -r "$3/source" plain || exit 99; "$0" cp -r "$3/source" .'


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        for directory in (cluster.east / "tenant/job", cluster.east / "done", cluster.scratch / "bind", cluster.scratch / "source"):
            directory.mkdir(parents=True)
        arguments = [KIVO, cluster.east, cluster.west, cluster.scratch, "true" if is_control else "mv"]
        result = cluster.run_command("unshare", "--mount", "sh", "-c", SCRIPT, *arguments, check=False)
        if result.returncode == 99:
            raise RuntimeError(result.stderr)
        if result.returncode:
            raise PromiseBroken("a copy", result.stderr.splitlines()[-1])


run_script(check)
