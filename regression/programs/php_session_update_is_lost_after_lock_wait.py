"""A daemon restart ends a blocking flock with ECONNABORTED, so two PHP requests hold one session and an update is lost.

Trigger: a request on west waits in session_start for a request on east, and west's daemon is killed. It needs php-cli.
Expected: the session has the update of each request that succeeded. PHP repeats flock after EINTR, and ignores other errors.
Actual: west continues without the lock and saves its update, which east then overwrites. Both requests report success.
"""

import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script

REQUEST_SOURCE = """
[, $directory, $key] = $argv;
session_save_path($directory);
session_id("reader");
session_start(["use_cookies" => 0, "cache_limiter" => ""]) or exit(1);
fgets(STDIN);
$_SESSION[$key] = 1;
exit(session_write_close() && !error_get_last() ? 0 : 1);
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        command = ["timeout", "60", "php", "-r", REQUEST_SOURCE]
        holder = subprocess.Popen([*command, cluster.east, "east"], stdin=subprocess.PIPE)
        cluster.wait_for_locks("held", 1)
        waiter = subprocess.Popen([*command, cluster.west, "west"], stdin=subprocess.DEVNULL)
        cluster.wait_for_locks("waiting", 1)
        if not is_control:
            cluster.inject_fault("kill", "west-0")
        time.sleep(8)
        holder.stdin.close()
        saved_keys = [key for key, request in (("east", holder), ("west", waiter)) if request.wait() == 0]
        content = (cluster.europe / "sess_reader").read_text()
        if any(key not in content for key in saved_keys):
            raise PromiseBroken(f"the keys {saved_keys} in the session", repr(content))


run_script(check)
