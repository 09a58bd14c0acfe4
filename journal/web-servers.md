# What nginx, PHP-FPM and WordPress do in a cut-off region

[The guide](../docs/guide/web-servers.md) was tried on a dev cluster with one nginx 1.22 and one PHP-FPM 8.2 per region, WordPress 6.1 and one shared MariaDB. The machine was busy,
so the times only show the order of magnitude. The driver was a throwaway script.

## EIO becomes 404, or 200

Eight clients requested the front page in europe, and one each the login page and an uploaded image, while europe was cut off for 12 s. Calls waited from about 3 s after the
cut until the session ended at 10 s, and then failed.

| Configuration | Partitions | 404 | 200 with an empty or partial page | 5xx |
|---|---|---|---|---|
| `try_files $uri =404` for uploads, and a plain `fastcgi_pass` | 1 | 1,601 | 8 | 3 |
| No `try_files` for static files; `try_files` to `/index.php` and `fastcgi_catch_stderr` for PHP | 1 | 0 | 7, and one wrong redirect | 1,489 |
| The same, with a prepended check that calls `http_response_code(503)` | 4 | 0 | 31 | 5,692 |
| **The same, with `header('HTTP/1.1 503 ...')`** | 4 | 0 | 0 | 7,416 |

The pages with status 200 were those in progress when the session ended: WordPress takes a failed `file_exists` for a missing template. The first check failed, probably because
WordPress sets a whole status line, which `http_response_code` does not replace. In every configuration a download in progress can end with a closed connection. The check would
miss a request that spans both the end of the session and the recovery.

PHP requests get their 500 from nginx's limit on internal redirections, because `/index.php` cannot be found either. A fallback to WordPress for static files was rejected by
reasoning: it would render a 404 page if the volume returned in between.

## The other checks

| Check | Result |
|---|---|
| `kivo sync` of 2,861 files, the switch of the link, and `kivo rm -r` of the old release, under requests | 2.8 s and 1.9 s; no failed request |
| The release that 36 requests ran right after the switch | All the new one with `$realpath_root`; all the old one with `$document_root` |
| 90 concurrent increments of one session from three regions | Each value once |
| A changed session, in east; in europe; alternating between regions | 37 ms; 77 ms; 120 to 280 ms. The first six requests on a new directory took 150 ms. |
| Reading an image beside ten uploads to its directory in europe | 2 ms, and 7 ms at most. The uploads took 3 to 5 s. |
| The month's first uploads from three regions at once | All succeeded in one attempt. Version 3 had failed in one of two, so the guide keeps the warning. |
| 900 lines from three regions in one access log | All whole. After a partition, europe logged nothing until nginx reopened the file. |
| East's nodes killed; europe's daemon killed | No failed request. The slowest took 5.5 s and 2.6 s. |
| Access time after a read | Unchanged |
