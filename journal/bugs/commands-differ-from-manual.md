# Commands and the API differed from the manual

All were found by model-run testers, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| `find --output` exited with 0 without a match. | The export did not look at its rows. | It looks for a byte after the header. | `DocumentedStatusTest` |
| An unknown list, a missing selector and `--limit 0` exited with 1. | Only the parser's errors were usage errors. | `UsageException` | the same |
| `repair preview --json` lacked eight lists. | It had a list of names of its own. | It takes those of `export`. It exits with 3 if `exposed` is incomplete, and takes as long as that list. | the same |
| `cluster status` called the nodes of other machines stopped. | It knew only pid files. | It connects to a node that was never started here. Another cluster may have the port of one that was. | the same |
| `state export --output FILE.csv` named an unknown parameter. | The server has no CSV of keys, whose fields vary. | A usage error names JSON Lines. | the same |
| `state` refused `ü` in the C locale. | The launcher's list of commands lacked `state` and `abort`. | It has them. | `LauncherScriptTest` |
| `format=jsonl` got 400. | The server knew it as `json`. | It accepts both. | `ListExportsTest` |
| A bare name in `exclude.handlers` got 400. | The resolver compared only qualified names. | A name matches in every service, as in `handler`, also that of an expired sender. The selection warns if several services have it. A first fix had only removed the promise. | `ListExportsTest`, `ExpiredAncestorTest` |
