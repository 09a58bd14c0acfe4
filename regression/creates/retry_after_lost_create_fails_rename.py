"""Trigger: europe is cut off until its session ends, while PHP saves a new file. After the heal it starts again: it removes the
temporary file if there is one, writes it by appends, and renames it.
Expected: the retry succeeds, as after any other loss, since no fault overlaps it. The control has no partition.
"""

import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

# The first saves cache the path, so that the next open needs no other region.
PROGRAM = """
for ($index = 0; $index < 3; $index++) { file_put_contents("spool/earlier$index", "earlier"); unlink("spool/earlier$index"); }
echo "ready\\n";
fgets(STDIN);
$is_saved = @file_put_contents("spool/upload.tmp", "first,") === 6;
echo "returned\\n";
fgets(STDIN);
@unlink("spool/upload.tmp");
exit(file_put_contents("spool/upload.tmp", "whole", FILE_APPEND) === 5 && rename("spool/upload.tmp", "upload") ? 0 : 1);
"""


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        directory = cluster.europe / "directory"
        (directory / "spool").mkdir(parents=True)
        (directory / "upload").write_text("old")
        writer = subprocess.Popen(["php", "-r", PROGRAM], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        if not is_control:
            cluster.inject_fault("partition", "europe")
        writer.stdin.write(b"\n")
        writer.stdout.readline()
        if not is_control:
            # The cluster ends the session some seconds after the mount has.
            time.sleep(10)
        cluster.inject_fault("heal", "all")
        wait_until(lambda: cluster.run_command("cat", directory / "upload", check=False).returncode == 0, "europe has a session")
        writer.stdin.write(b"\n")
        status = writer.wait(60)
        content = (cluster.west / "directory/upload").read_text()
        print(f"exit status {status}, content {content!r}")
        if (status, content) != (0, "whole"):
            raise PromiseBroken("'whole' after exit status 0", f"{content!r} after exit status {status}")


run_script(check)
