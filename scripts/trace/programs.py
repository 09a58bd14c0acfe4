"""The programs that trace.py runs. Each function prepares a directory, and returns the command line of one run."""

import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

TREE_FILES = ("index.php", "readme.txt", "src/a.php", "src/b.php", "src/c.php", "assets/style.css")


@dataclass
class Environment:
    kivo: str
    local_directory: str
    wordpress_directory: str | None


# The arguments are the directory, as the calling region sees it, and a name that is unique to the run.
CommandFactory = Callable[[str, str], list[str]]


def run_quietly(*command: str, cwd: str | None = None) -> None:
    subprocess.run(command, cwd=cwd, check=True, stdout=subprocess.DEVNULL)


def make_php_factory(code: str) -> CommandFactory:
    return lambda directory, name: ["php", "-r", "[, $directory, $name] = $argv;" + code, directory, name]


def create_tree(environment: Environment) -> str:
    tree = tempfile.mkdtemp(dir=environment.local_directory) + "/tree"
    for name in TREE_FILES:
        os.makedirs(os.path.dirname(f"{tree}/{name}"), exist_ok=True)
        with open(f"{tree}/{name}", "wb") as file:
            file.write(os.urandom(9000))
    return tree


def prepare_new_session(environment: Environment, directory: str) -> CommandFactory:
    return make_php_factory("""session_save_path($directory); session_start(); $_SESSION["name"] = $name;""")


def prepare_existing_session(environment: Environment, directory: str) -> CommandFactory:
    """Each region has one visitor."""
    return make_php_factory(
        """session_save_path($directory); session_id(strtok($name, "-")); session_start(); $_SESSION["name"] = $name;"""
    )


def prepare_unchanged_session(environment: Environment, directory: str) -> CommandFactory:
    return make_php_factory(
        """session_save_path($directory); session_id(strtok($name, "-")); session_start(); $_SESSION["name"] = 1;"""
    )


def prepare_tempnam(environment: Environment, directory: str) -> CommandFactory:
    """Replaces a cache file as Twig and Symfony do."""
    return make_php_factory("""
        $path = tempnam($directory, "tmp"); file_put_contents($path, random_bytes(9000));
        chmod($path, 0644); rename($path, $directory . "/" . strtok($name, "-")) or exit(1);""")


def prepare_log(environment: Environment, directory: str) -> CommandFactory:
    return make_php_factory("""error_log("$name\\n", 3, "$directory/log") or exit(1);""")


def prepare_locked_log(environment: Environment, directory: str) -> CommandFactory:
    return make_php_factory("""file_put_contents("$directory/log", "$name\\n", FILE_APPEND | LOCK_EX) or exit(1);""")


def prepare_maildir(environment: Environment, directory: str) -> CommandFactory:
    """Delivers a message with Python's mailbox, then reads it and moves it to cur."""
    for name in ("tmp", "new", "cur"):
        os.mkdir(f"{directory}/{name}")
    code = """import mailbox, os, sys
directory = sys.argv[1]
key = mailbox.Maildir(directory, create=False).add(b"Subject: test\\n\\n" + b"x" * 9000)
assert key in os.listdir(directory + "/new")
open(f"{directory}/new/{key}", "rb").read()
os.rename(f"{directory}/new/{key}", f"{directory}/cur/{key}:2,S")"""
    return lambda directory, name: ["python3", "-I", "-c", code, directory]


def prepare_tar(environment: Environment, directory: str) -> CommandFactory:
    tree = create_tree(environment)
    run_quietly("tar", "-cf", "tree.tar", "tree", cwd=os.path.dirname(tree))
    return lambda directory, name: ["tar", "-xf", tree + ".tar", "-C", directory, f"--transform=s/^tree/{name}/"]


def prepare_unzip(environment: Environment, directory: str) -> CommandFactory:
    tree = create_tree(environment)
    run_quietly("zip", "-r", "../tree.zip", ".", cwd=tree)
    return lambda directory, name: ["unzip", "-q", tree + ".zip", "-d", f"{directory}/{name}"]


def prepare_rsync(environment: Environment, directory: str) -> CommandFactory:
    tree = create_tree(environment)
    return lambda directory, name: ["rsync", "-a", tree + "/", f"{directory}/{name}"]


def prepare_git(environment: Environment, directory: str) -> CommandFactory:
    """Each region switches its own clone between two branches that differ in three files."""
    tree = create_tree(environment)
    git = ("git", "-c", "user.name=test", "-c", "user.email=test@example.com")
    run_quietly(*git, "init", "--template=", "-b", "branch0", cwd=tree)
    run_quietly(*git, "add", ".", cwd=tree)
    run_quietly(*git, "commit", "-m", "first", cwd=tree)
    run_quietly(*git, "checkout", "-q", "-b", "branch1", cwd=tree)
    for name in TREE_FILES[1:4]:
        with open(f"{tree}/{name}", "ab") as file:
            file.write(b"changed")
    run_quietly(*git, "commit", "-am", "second", cwd=tree)

    def make_command(directory: str, name: str) -> list[str]:
        region, number = name.split("-")
        if number == "0":
            run_quietly(environment.kivo, "cp", "-rq", tree, f"{directory}/{region}")
        return ["git", "-C", f"{directory}/{region}", "checkout", "-q", f"branch{int(number) % 2}"]

    return make_command


WORDPRESS_CONFIGURATION = """<?php
define("DB_NAME", "site"); define("DB_USER", "root"); define("DB_PASSWORD", ""); define("DB_HOST", "localhost:%s");
define("DISABLE_WP_CRON", true); define("WP_HOME", "http://site.test"); define("WP_SITEURL", WP_HOME);
$table_prefix = "wp_";
$_SERVER += ["HTTP_HOST" => "site.test", "SERVER_NAME" => "site.test", "REQUEST_URI" => "/", "REQUEST_METHOD" => "GET"];
// The site sends no HTTP request and no mail.
$wp_filter["pre_http_request"][10][] = ["function" => fn() => new WP_Error("offline"), "accepted_args" => 0];
$wp_filter["pre_wp_mail"][10][] = ["function" => fn() => true, "accepted_args" => 0];
require_once ABSPATH . "wp-settings.php";
"""


@contextmanager
def run_wordpress_database(environment: Environment) -> Iterator[None]:
    """Installs the site in local_directory, with a MariaDB that listens on a Unix socket only."""
    data, socket, site = (f"{environment.local_directory}/{name}" for name in ("database", "database.socket", "site"))
    user = f"--user={os.geteuid()}"
    run_quietly("mariadb-install-db", "--no-defaults", f"--datadir={data}", "--skip-test-db")
    command = ["mariadbd", "--no-defaults", user, f"--datadir={data}", f"--socket={socket}", "--skip-networking", "--skip-grant-tables"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            while not os.path.exists(socket) and server.poll() is None:
                time.sleep(0.1)
            run_quietly("mariadb", "--no-defaults", f"--socket={socket}", "-e", "create database site")
            shutil.copytree(environment.wordpress_directory, site)
            with open(f"{site}/wp-config.php", "w") as file:
                file.write(WORDPRESS_CONFIGURATION % socket)
            install = """define("WP_INSTALLING", true); require "wp-load.php"; require "wp-admin/includes/upgrade.php";
                wp_install("Site", "admin", "admin@example.com", false); switch_theme(array_key_first(wp_get_themes()));
                imagejpeg(imagecreatetruecolor(1200, 800), "photo.jpg");"""
            run_quietly("php", "-r", install, cwd=site)
            yield
        finally:
            server.terminate()


def prepare_wordpress_upload(environment: Environment, directory: str) -> CommandFactory:
    """Adds a photo to the media library, which also saves four smaller sizes. The code is on a local disk."""
    # WordPress fails an upload whose mkdir loses a race for this directory.
    os.makedirs(time.strftime(f"{directory}/%Y/%m", time.gmtime()))
    return make_php_factory(
        f"""$site = "{environment.local_directory}/site";"""
        """require "$site/wp-load.php"; require "$site/wp-admin/includes/admin.php";
        [, $directory, $name] = $argv; add_filter("pre_option_upload_path", fn() => $directory);
        copy("$site/photo.jpg", $received = tempnam($site, "received"));
        $result = media_handle_sideload(["name" => "$name.jpg", "tmp_name" => $received]);
        if (is_wp_error($result)) { error_log($result->get_error_message()); exit(1); }"""
    )


def prepare_wordpress_page(environment: Environment, directory: str) -> CommandFactory:
    """Renders the front page with no opcode cache. The code is in the volume."""
    run_quietly(environment.kivo, "cp", "-rq", f"{environment.local_directory}/site/.", directory)
    return lambda directory, name: ["php", f"{directory}/index.php"]


PROGRAMS: dict[str, Callable[[Environment, str], CommandFactory]] = {
    name.removeprefix("prepare_").replace("_", "-"): value for name, value in list(globals().items()) if name.startswith("prepare_")
}
