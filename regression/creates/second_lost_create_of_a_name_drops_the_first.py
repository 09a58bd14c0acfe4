"""Trigger: europe is cut off until its session ends, while two PHP processes each save the first part of an upload as job*/upload.tmp.
PHP ignores the error of close. Meanwhile east removes the empty directories. After the heal each process makes its directory again,
appends the second part, and renames the file.
Expected: for each upload a call fails, or the published file has both parts (promise 10). The control has no partition.
"""

import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

JOBS = ("job0", "job1")

# The first saves cache the path, so that the next open needs no other region.
PROGRAM = """
$job = $argv[1];
for ($index = 0; $index < 3; $index++) { file_put_contents("$job/earlier$index", "earlier"); unlink("$job/earlier$index"); }
echo "ready\\n";
fgets(STDIN);
$is_saved = @file_put_contents("$job/upload.tmp", "first,") === 6;
echo "returned\\n";
fgets(STDIN);
is_dir($job) || mkdir($job);
exit($is_saved && file_put_contents("$job/upload.tmp", "second", FILE_APPEND) === 6 && @rename("$job/upload.tmp", "$job.done") ? 0 : 1);
"""


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        directory = cluster.europe / "directory"
        writers = {}
        for job in JOBS:
            (directory / job).mkdir(parents=True)
            (directory / f"{job}.done").write_text("old")
            writers[job] = subprocess.Popen(["php", "-r", PROGRAM, job], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        for writer in writers.values():
            writer.stdout.readline()
        if not is_control:
            cluster.inject_fault("partition", "europe")
        for writer in writers.values():
            writer.stdin.write(b"\n")
        for writer in writers.values():
            writer.stdout.readline()
        if not is_control:
            # The cluster ends the session some seconds after the mount has.
            time.sleep(10)
        cluster.run_command("rmdir", "--ignore-fail-on-non-empty", *(cluster.east / "directory" / job for job in JOBS))
        cluster.inject_fault("heal", "all")
        wait_until(lambda: cluster.run_command("ls", directory, check=False).returncode == 0, "europe has a session")
        results = []
        for job, writer in writers.items():
            writer.stdin.write(b"\n")
            results.append((writer.wait(60), (cluster.west / f"directory/{job}.done").read_text()))
        print(f"exit statuses and contents: {results}")
        for status, content in results:
            if content != ("first,second" if status == 0 else "old"):
                raise PromiseBroken("both parts after exit status 0, and otherwise 'old'", f"{content!r} after exit status {status}")


run_script(check)
