"""A shell's redirection exits with 0 although its data was lost, because the shell discards the error of close.

Trigger: west's daemon is killed between the write and the close of `{ echo new; ...; } >file`.
Expected: a nonzero status, or the new content. Actual: status 0 and an empty file. --control leaves the kill out.
"""

import shlex

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "file").write_text("old\n")
        fault = "true" if is_control else shlex.join([KIVO, "dev", "fault", "kill", "west-0", "--dir", str(cluster.directory)])
        # A fork or another redirection would close a duplicate of the descriptor and save the write, so a signal starts the fault.
        program = f"""
            coproc {{ trap 'is_written=1' USR1; echo; until [ "$is_written" ]; do sleep 0.01; done; {fault} >&2; echo; read; }}
            read -u "${{COPROC[0]}}"
            {{ echo new && kill -USR1 "$COPROC_PID" && read -u "${{COPROC[0]}}"; }} >"$0"
        """
        status = cluster.run_command("bash", "-c", program, cluster.west / "file", check=False).returncode
        if (content := (cluster.east / "file").read_text()) != "new\n" and status == 0:
            raise PromiseBroken("a nonzero status, or the new content", f"status 0 and {content!r}")


run_script(check)
