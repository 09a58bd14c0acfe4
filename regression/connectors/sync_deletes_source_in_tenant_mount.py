"""`kivo sync --delete` deletes its own source if that is named through the mount of a tenant's certificate.

Trigger: /sites/blog is a tenant, which is also mounted with its own certificate. The source is `release` in that mount, and the
destination is /sites in a mount of the whole volume, so the source is inside the destination.
docs/guide/copying.md: "Dangerous operands are refused before anything changes, such as [...] `sync --delete` whose source is inside the destination."
Expected: the command fails, and the source's file is intact.
With --control, the source is named through the mount of the whole volume.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import mount_with_certificate


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        release = cluster.east / "sites/blog/release"
        release.mkdir(parents=True)
        for index in range(20):
            (release / f"directory-{index}").mkdir()
            (release / f"directory-{index}" / "upload").write_text(f"upload {index}")
        cluster.run_kivo("tenant", "create", "blog", "/sites/blog")
        with mount_with_certificate(cluster, "blog-web", "--tenant", "blog") as tenant_mount:
            source = release if is_control else tenant_mount / "release"
            result = cluster.run_kivo("sync", "--delete", source, cluster.east / "sites", check=False)
        print(result.stdout, result.stderr[-400:])
        source_count, copy_count = len(list(release.glob("*/upload"))), len(list((cluster.east / "sites").glob("*/upload")))
        if source_count != 20:
            raise PromiseBroken("a refusal, and 20 files in the source", f"status {result.returncode}, {source_count} files in the source and {copy_count} copies")


if __name__ == "__main__":
    run_script(check)
