"""Trigger: europe is cut off until its session ends, while PHP saves the first part of an upload. PHP ignores the error of close.
After the heal it saves the second part as another file, joins the files of the directory, and renames the result.
East adds and removes an unrelated name before the heal.
Expected: a call fails, or the published file has both parts (promise 10). The control has no partition.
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
if (!$is_saved || file_put_contents("spool/upload.tmp2", "second") !== 6 || !($names = scandir("spool"))) exit(1);
$parts = array_map(fn($name) => file_get_contents("spool/$name"), array_diff($names, [".", ".."]));
exit(!in_array(false, $parts, true) && file_put_contents("joined", $parts) && rename("joined", "upload") ? 0 : 1);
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
        (cluster.east / "directory/spool/other").touch()
        (cluster.east / "directory/spool/other").unlink()
        cluster.inject_fault("heal", "all")
        wait_until(lambda: cluster.run_command("cat", directory / "upload", check=False).returncode == 0, "europe has a session")
        writer.stdin.write(b"\n")
        status = writer.wait(60)
        content = (cluster.west / "directory/upload").read_text()
        print(f"exit status {status}, content {content!r}")
        if content != ("first,second" if status == 0 else "old"):
            raise PromiseBroken("both parts after exit status 0, and otherwise 'old'", f"{content!r} after exit status {status}")


run_script(check)
