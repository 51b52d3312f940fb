# Reloads, exports and files of ids

All were found by model-written tests and reviews of `4a12fc92`.

| bug | cause | fix | not chosen |
|---|---|---|---|
| A removed gateway stayed trusted. | The watcher saved the file's attributes before the reload, and a `chmod` changes none of them. | A failed reload is repeated at each poll, and logged once. | Watching the mode too would miss I/O errors and failed listeners. |
| Valid tokens got 401 during a rotation of the root token. | Each node read it at its start, and nodes call each other with it. | It is read at each admin call. The file may have two tokens, which covers the time in which the hosts' files differ. | A credential of the nodes' own needs a new secret, and a rotation of that. |
| Splunk's and Jaeger's exports were refused. | Their rows are wrapped. | `result` and `data` are unwrapped if the object has no id. | A search at any depth would take ids from a request's input. |
| A CSV with a gateway's `request_id` was refused. | The header chose one column for all rows. | An empty cell or a UUID selects the row's trace. | Doing so for any invalid id would widen a mistyped one to its trace. |
| `--output` replaced a FIFO or a link. | The atomic rename. | Anything but a regular file is written in place. | Renaming onto the link's target would replace the file behind `/dev/stdout`. |
| Growth failed with "port -1". | The URL was concatenated, so an IPv6 address had no brackets. | The constructor of `URI` adds them, and refuses an invalid name. | |

`RootTokenRotationTest` covers the rotation. `ClusterGrowthTest` covers the IPv6 address.
