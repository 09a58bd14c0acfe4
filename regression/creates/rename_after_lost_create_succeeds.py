"""Trigger: europe is cut off for about 3 s, and runs PHP's file_put_contents and rename. PHP ignores the error of close.
East opens the same new name with O_CREAT and writes nothing, as touch and flock(1) do.
Expected: the rename fails, or publishes europe's data (promises 7 and 10). The control has no partition.
"""

import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script

# The first saves cache the path, so that the last open needs no other region.
PROGRAM = """
for ($index = 0; $index < 3; $index++) file_put_contents("earlier$index", "earlier");
echo "ready\\n";
fgets(STDIN);
exit(file_put_contents("page.tmp", "new") === 3 && rename("page.tmp", "page") ? 0 : 1);
"""


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        directory = cluster.europe / "directory"
        directory.mkdir()
        (directory / "page").write_text("old")
        writer = subprocess.Popen(["php", "-r", PROGRAM], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        if not is_control:
            cluster.inject_fault("partition", "europe")
        writer.stdin.write(b"\n")
        time.sleep(0.3)
        open(cluster.east / "directory/page.tmp", "a").close()
        cluster.inject_fault("heal", "all")
        status = writer.wait(60)
        content = (cluster.west / "directory/page").read_text()
        print(f"exit status {status}, content {content!r}")
        if content != ("new" if status == 0 else "old"):
            raise PromiseBroken("'new' after exit status 0, and otherwise 'old'", f"{content!r} after exit status {status}")


run_script(check)
